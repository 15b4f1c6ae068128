package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.model.Sensitive;
import reprise.pgwire.Fields;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Pipe;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ReplayConnection;
import reprise.postgres.replay.execute.SessionSetup;
import reprise.postgres.state.advance.RollForward;
import reprise.postgres.state.base.LiftedChecks;
import reprise.postgres.state.scan.SearchPaths;

/**
 * The test database's functions that write production's rows. They run with their owner's rights,
 * and only for a caller who knows the capture's folder, whose name is random. The database's own
 * code runs as the owner of its table.
 */
public final class RowFunctions {
  private static final String APPLY = "SELECT reprise.apply($1, $2, $3)";

  /** Why a step writes production's rows. */
  public enum Origin {
    BYPASS,
    MENDED
  }

  private RowFunctions() {}

  /** The tables that are written to get functions of their own, which are faster. */
  public static void install(Database database, String folder, RowUse use) {
    database.execute("BEGIN READ WRITE; SET LOCAL check_function_bodies = off");
    for (String script : List.of("rows.sql", "mend.sql", "runners.sql", "per-table.sql")) {
      database.execute(
          Database.script(RowFunctions.class, script)
              .replace("{schemas}", SearchPaths.EVERY_SCHEMA));
    }
    database.rows(
        "INSERT INTO reprise.rows_run VALUES (sha256(convert_to(?, 'UTF8')),"
            + " pg_current_xact_id()::xid) RETURNING true",
        folder);
    database.rows(
        "SELECT reprise.prepare_tables(?::jsonb)", Json.MAPPER.writeValueAsString(use.allTables()));
    database.rows(
        "SELECT reprise.watch_places(?::jsonb)", Json.MAPPER.writeValueAsString(use.mended()));
    var settings =
        new StringBuilder(
            "SET row_security = off SET jit = off SET plan_cache_mode = force_generic_plan SET"
                + " enable_tidscan = on SET enable_indexscan = on SET plpgsql.extra_errors = none"
                + " SET plpgsql.extra_warnings = none");
    Database.PRINTING.forEach(
        (name, value) -> settings.append(" SET %s = '%s'".formatted(name, value)));
    for (String function :
        List.of(
            "reprise.apply",
            "reprise.before_mending",
            "reprise.mend",
            "reprise.own_rows",
            "reprise.note_mended")) {
      database.execute(
          "ALTER FUNCTION %s %s SET search_path = pg_catalog, pg_temp; GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC"
              .formatted(function, settings));
    }
    database.execute("COMMIT");
  }

  /** For a capture with writes that bypass the gateways. */
  public static void waiveChecks(Database database, AsRestored restored) {
    database.execute("BEGIN READ WRITE");
    LiftedChecks.waiveWhere(database, RollForward.APPLYING);
    restored.noteStandIns();
    database.execute("COMMIT");
  }

  /** The functions note what goes wrong with the rows themselves. */
  public static void requireSuccess(Outcome outcome) {
    if (outcome.failed()) {
      throw Failure.failed(
          "production's rows could not be applied: "
              + Sensitive.of(new String(outcome.sample(), UTF_8)));
    }
  }

  static String bytea(byte[] json) {
    return SessionSetup.bytea(new String(json, UTF_8));
  }

  public static void apply(
      ReplayAttempt attempt,
      ReplayConnection link,
      Origin origin,
      byte[] edits,
      Pipe.Listener listener) {
    long position = link.owner.position();
    link.send(
        APPLY,
        List.of(attempt.ticket.captureFolder(), origin.name(), bytea(edits)),
        frame -> {
          if (frame.type() == 'D' && Fields.values(frame.body()).getFirst()[0] == 'f') {
            attempt.divergence.noteUnapplied(position);
          }
          listener.reply(frame);
        });
  }
}
