package reprise.postgres.replay.database;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.describe.HeldRoles;

/**
 * What a database keeps if it was restored while its capture still recorded. If nobody has touched
 * it since, it serves in place of the first restore after the stop. See
 * journal/restoring-while-recording.md.
 *
 * @param terms what the restore's result depended on, or empty if another might get further
 * @param roles the server's, just before the restore
 * @param writes the server's count of the rows written to the database, up to the restore's end
 * @param keptTables those in which {@link AsRestored} has noted the server's state at that time
 */
public record EarlyRestore(String terms, HeldRoles roles, String writes, List<String> keptTables) {
  private static final String OWN_TABLES =
      "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'reprise'::regnamespace AND relkind"
          + " = 'r'";

  /**
   * It shows even a write that was undone. It is empty where the counts may have missed one: a
   * crash resets them, and empties the last table.
   */
  private static final String WRITES =
      """
      SELECT concat_ws(' ', extract(epoch FROM stats_reset), (
        SELECT sum(n_tup_ins + n_tup_upd + n_tup_del) FROM pg_stat_all_tables
        WHERE schemaname !~ '^(pg_|reprise$)' OR relname ~ '^pg_(description|largeobject|seclabel)'))
      FROM pg_stat_database WHERE datname = current_database() AND current_setting('track_counts')::bool
        AND EXISTS (TABLE reprise.base_unlogged)
      """;

  /** A session may not have reported its counts yet. Reprise's own may just have been closed. */
  private static final String USERS =
      """
      SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
        AND usename IS NOT NULL AND (application_name <> current_setting('application_name') OR state ^@ 'idle in')
      UNION ALL SELECT FROM pg_prepared_xacts WHERE database = current_database()
      """;

  /** As {@link AsRestored#keep}, for a restore that cannot know the capture's end. */
  public static void keep(Database database, List<String> leftOut, String terms, HeldRoles roles) {
    AsRestored.begin(database);
    UntestedChange.keep(database);
    List<String> earlier = database.column(OWN_TABLES);
    AsRestored.write(database, leftOut);
    List<String> kept =
        database.column(OWN_TABLES).stream().filter(it -> !earlier.contains(it)).toList();
    var record = new EarlyRestore(terms, roles, writesTo(database), kept);
    database.execute(
        "CREATE TABLE reprise.restored_early AS SELECT %s::text; COMMIT"
            .formatted(Database.literal(Json.MAPPER.writeValueAsString(record))));
  }

  /** The test database, unless a replay restored that for itself. */
  public static Optional<ServerUrl> candidateOn(Database server, Restored restored) {
    return restored.newestByHand(server).map(server.url()::withDatabase);
  }

  /** Empty if the database was restored after the stop, or has been {@linkplain #renew renewed}. */
  public static Optional<EarlyRestore> in(Database database) {
    return database.text("SELECT to_regclass('reprise.restored_early')").isEmpty()
        ? Optional.empty()
        : Optional.of(
            Json.MAPPER.readValue(
                database.text("TABLE reprise.restored_early"), EarlyRestore.class));
  }

  /**
   * Why a new restore might give another database, if it might. No row rests on the counts alone: a
   * replay compares all with the base's digests, or has {@link CheckedTables}.
   */
  public Optional<String> whyUnfit(Database database, String termsNow) {
    if (terms.isEmpty()) {
      return Optional.of("a part of its restore failed");
    }
    if (!terms.equals(termsNow)) {
      return Optional.of(
          "the server's version, roles, extensions or defaults have changed, or --trust or Reprise"
              + " has");
    }
    if (!isUnwritten(database)) {
      return Optional.of("it has a session, or its statistics do not rule out a write");
    }
    if (!UntestedChange.isNeverReplayed(database)
        || UntestedChange.hasOtherVersion(database)
        || new RestoredSequences(database, "").haveMoved()) {
      return Optional.of("it has been changed");
    }
    return Optional.empty();
  }

  /** The sessions come first: one that has gone has reported its counts. */
  boolean isUnwritten(Database database) {
    return !writes.isEmpty()
        && database.rows(USERS).isEmpty()
        && writes.equals(writesTo(database))
        && !CheckedTables.wereWritten(database);
  }

  /**
   * Makes it what a restore would leave now, with the server's present logins and roles as its
   * baseline. Of commands that race, all but one fail.
   *
   * @param leftOut what only the capture's end shows it to lack
   */
  public void renew(Database database, List<String> leftOut) {
    AsRestored.begin(database);
    database.execute("DROP TABLE reprise.restored_early");
    List<String> earlier = database.column("TABLE reprise.left_out");
    database.execute("DROP TABLE " + String.join(", ", keptTables));
    AsRestored.write(database, Stream.concat(earlier.stream(), leftOut.stream()).toList());
    database.execute("COMMIT");
  }

  static String writesTo(Database database) {
    return String.join("", database.column(WRITES));
  }
}
