package reprise.postgres.replay.database;

import java.util.Optional;
import java.util.function.Function;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.advance.BaseState;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/** Keeps a replay that restores from passing for a test of what was changed after a restore. */
public final class UntestedChange {
  private static final String PROPERTIES =
      """
      SELECT md5((datacl, ARRAY(SELECT (setrole, setconfig) FROM pg_db_role_setting WHERE setdatabase = d.oid ORDER BY setrole))::text)
      FROM pg_database d WHERE datname = current_database()
      """;

  /** Each replay makes the second table before it judges anything. */
  private static final String NEVER_REPLAYED =
      "SELECT WHERE to_regclass('reprise.restored_version') IS NOT NULL"
          + " AND to_regclass('reprise.foreign_writes') IS NULL";

  private UntestedChange() {}

  static void keep(Database database) {
    database.execute(
        "CREATE TABLE reprise.restored_version AS SELECT " + Database.literal(versionOf(database)));
  }

  /** Refused if the test database is this capture's, has been changed, and has had no replay. */
  public static void requireNone(Cluster cluster, Manifest capture) {
    ServerUrl url = ServerUrl.of(cluster, Node.Side.TEST);
    ask(url, new Restored(cluster)::newestByHand)
        .flatMap(name -> ask(url.withDatabase(name), database -> ifChanged(database, capture)))
        .ifPresent(
            changed -> {
              throw Failure.refused(
                  ("%s was changed after its restore, and this replay would begin from a new copy"
                       + " without that change. To test it, run `reprise replay %s --no-restore`."
                       + " To go on without it, run `reprise restore %2$s` first")
                      .formatted(changed, capture.name()));
            });
  }

  private static Optional<ServerUrl> ifChanged(Database database, Manifest capture) {
    return Optional.of(database.url())
        .filter(
            _ ->
                !database.rows(NEVER_REPLAYED).isEmpty()
                    && BaseState.read(database, capture).isPresent()
                    && !database
                        .text("TABLE reprise.restored_version")
                        .equals(versionOf(database)));
  }

  private static String versionOf(Database database) {
    return BaseState.definitionsOf(database) + database.text(PROPERTIES);
  }

  /** The replay itself tells of a server that is away. */
  private static <T> Optional<T> ask(ServerUrl url, Function<Database, Optional<T>> question) {
    try (Database database = Database.ifAnswering(url, _ -> {}).orElse(null)) {
      return database == null ? Optional.empty() : question.apply(database);
    }
  }
}
