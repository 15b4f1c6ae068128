package reprise.postgres.state.advance;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.changes.wal.WalWrites;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.scan.PlannedCode;

/** Refuses a database that is no clone of production from a capture's time. It only reads. */
record CloneCheck(Database database, RecoveryPoint point) {
  private static final String LEFT_LIVE =
      ". Its subscriptions, jobs and archiving were left running, so stop it if it is your clone";

  /** Only a member of a session's role sees its type. */
  private static final String CLIENTS =
      """
      SELECT a.datname, usename FROM pg_stat_activity a JOIN pg_database d ON d.oid = datid
      WHERE coalesce(backend_type, 'client backend') = 'client backend' AND usename IS NOT NULL
        AND NOT EXISTS (SELECT FROM pg_stat_subscription s WHERE s.pid = a.pid)
        AND application_name !~ '^(reprise|pg_cron|pgAgent|pg_timetable|TimescaleDB)' AND
      """;

  /** A managed service has sessions in a database of its own, whose owner no customer may be. */
  private static final String ANY_APPLICATIONS =
      "(a.datname IN (?, ?) OR pg_has_role(datdba, 'USAGE') AND a.datname <> current_database()"
          + " AND a.datname !~ '^(postgres$|reprise_)')";

  /** Only a superuser may read that column. */
  private static final String LATER_SUBSCRIPTIONS =
      "SELECT subname FROM pg_subscription WHERE subenabled AND age(xmin) BETWEEN 0 AND"
          + " age(?::text::xid8::xid)";

  /** A recovery begins these counts anew, unless its files are a cleanly stopped server's. */
  private static final String WRITTEN =
      """
      SELECT c.oid::regclass FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid
        JOIN pg_namespace n ON n.oid = relnamespace
      WHERE n_tup_ins + n_tup_upd + n_tup_del > 0 AND relpersistence = 'p' AND
      """
          + CloneQuarantine.LEFT_ALONE;

  private static final String IN_FILES =
      """
      SELECT c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relfilenode::bigint = ANY (?::bigint[]) AND relkind = 'r' AND
      """
          + CloneQuarantine.LEFT_ALONE;

  private static final String COUNTS_FROM_BEFORE =
      "SELECT FROM pg_stat_bgwriter WHERE extract(epoch FROM stats_reset) < ?";

  /**
   * Production has the stop's signature, and so has any server that followed it until then. One
   * that lacks the start's may be an older copy with another use.
   *
   * @param limit null while the capture records
   */
  static void requireOrigin(Database server, RecoveryPoint point, @Nullable RecoveryLimit limit) {
    if (server.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      throw Failure.refused(
          server.url()
              + " is a standby, or is still recovering. Leave production's standbys alone. A clone"
              + " must have ended its recovery, as with recovery_target_action = promote");
    }
    if (limit != null && limit.signature().isIn(server)) {
      throw point.refuse(
          server.url() + " has production's commits from after the capture's end" + LEFT_LIVE);
    }
    if (!point.signature().isIn(server)) {
      throw point.refuse(
          server.url()
              + " is no physical clone of production, or its recovery ended too early"
              + LEFT_LIVE);
    }
  }

  /** Refused unless all its rows can be read safely, and nobody else is at work on them. */
  void requireReadable() {
    Dump.hiddenRows(database, "the test URL")
        .ifPresent(
            why -> {
              throw Failure.refused(why);
            });
    PlannedCode.tablesOf(database)
        .values()
        .forEach(
            code -> {
              throw Failure.refused(
                  "reading the clone would run another user's code with the rights of the test URL:"
                      + " "
                      + code);
            });
    requireNoClients(database, "a.datname = current_database()");
  }

  /**
   * A standby that was promoted inside the window, or made a logical replica, is a clone in use.
   */
  static void requireUnused(Database server, RecoveryPoint point, String name) {
    if (server.rows("SELECT FROM pg_database WHERE datname = ?", name).isEmpty()) {
      throw Failure.refused(
          "the test server has no database "
              + name
              + ": name the clone with --database"
              + LEFT_LIVE);
    }
    requireNoClients(server, ANY_APPLICATIONS, name, point.database());
    List<String> later =
        server.isSuperuser()
            ? server.column(LATER_SUBSCRIPTIONS, point.signature().lastXid())
            : List.of();
    if (!later.isEmpty()) {
      throw Failure.refused(
          "%s may be a replica in use, since its subscription %s is newer than the capture. If it is your clone, disable that"
              .formatted(server.url(), later.getFirst()));
    }
  }

  private static void requireNoClients(Database server, String where, Object... arguments) {
    List<List<String>> clients = server.rows(CLIENTS + where, arguments);
    if (!clients.isEmpty()) {
      List<String> client = clients.getFirst();
      throw Failure.refused(
          "%s has a session of %s. If it is your clone, end that, and keep others off it"
              .formatted(server.url().withDatabase(client.getFirst()), client.getLast()));
    }
  }

  void requireSameSchema(CaptureBoundary production, boolean upgraded) {
    point.outline().differences(point.outline().ofCopy(database), upgraded).stream()
        .findFirst()
        .or(
            () ->
                upgraded
                    ? ReprintedDefinitions.difference(production.catalog(), database)
                    : Optional.empty())
        .or(
            () ->
                Optional.ofNullable(point.access())
                    .filter(_ -> upgraded)
                    .flatMap(access -> AccessRules.difference(access, database)))
        .or(() -> otherMapping(production.fingerprint()))
        .ifPresent(
            object -> {
              throw point.refuse(
                  "the clone does not have %s as the capture's start had it%s"
                      .formatted(object, upgraded ? ". Run pg_upgrade after `adopt`" : ""));
            });
  }

  /**
   * The outline lacks a text search configuration's mappings, which are no objects of their own.
   */
  private Optional<String> otherMapping(@Nullable Fingerprint production) {
    return Optional.ofNullable(production).stream()
        .flatMap(it -> it.differencesIn(database, "0").stream())
        .filter(it -> it.startsWith("the text search config "))
        .findFirst();
  }

  /** Returns false if the statistics cannot tell, since their writes may be production's. */
  boolean requireNoCountedWrites() {
    List<String> written = database.column(WRITTEN);
    if (!written.isEmpty()
        && database.rows(COUNTS_FROM_BEFORE, point.time().getEpochSecond()).isEmpty()) {
      throw edited(written);
    }
    return written.isEmpty();
  }

  /** A session can turn its counts off, but not the WAL. */
  void requireNoLoggedWrites() {
    Object files = WalWrites.sinceRecovery(database).toArray(Long[]::new);
    List<String> written = database.column(IN_FILES, files);
    if (!written.isEmpty()) {
      throw edited(written);
    }
  }

  private Failure edited(List<String> tables) {
    return point.refuse("someone has written to " + TableDigests.some(tables) + " in the clone");
  }

  /**
   * A table may have another file only if one of the clone's {@code count} commits truncated it.
   */
  void requireSameFiles(History history, int count) {
    new Truncations(database, history, point)
        .unexplainedBy(count)
        .ifPresent(
            table -> {
              throw point.refuse("someone has truncated or rewritten " + table + " in the clone");
            });
  }
}
