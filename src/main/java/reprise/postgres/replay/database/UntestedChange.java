package reprise.postgres.replay.database;

import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/** Keeps a replay that restores from passing for a test of what was changed after a restore. */
public final class UntestedChange {
  private static final String PROPERTIES =
      """
      SELECT md5((datacl, ARRAY(SELECT (setrole, setconfig) FROM pg_db_role_setting WHERE setdatabase = d.oid ORDER BY setrole))::text)
      FROM pg_database d WHERE datname = current_database()
      """;

  /** What no definition shows. A comment or an ANALYZE changes none of it. */
  private static final String INDEXES_AND_SEQUENCES =
      """
      SELECT md5(ARRAY(SELECT (c.oid, relname, relfilenode, reloptions, reltablespace,
          ARRAY(SELECT attstattarget FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum),
          CASE WHEN relkind = 'S' THEN CASE WHEN has_sequence_privilege(c.oid, 'SELECT, USAGE')
            THEN pg_sequence_last_value(c.oid) END END)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('i', 'I', 'S') AND nspname !~ '^(pg_|(reprise|information_schema)$)' ORDER BY c.oid)::text)
      """;

  private UntestedChange() {}

  static void keep(Database database) {
    database.execute(
        "CREATE TABLE reprise.restored_version AS SELECT " + Database.literal(versionOf(database)));
  }

  /** Refused if the test database is this capture's, has been changed, and has had no replay. */
  public static void requireNone(Cluster cluster, CaptureStart capture) {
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

  private static Optional<ServerUrl> ifChanged(Database database, CaptureStart capture) {
    return Optional.of(database)
        .filter(_ -> isNeverReplayed(database))
        .flatMap(_ -> BaseState.read(database, capture))
        .filter(base -> hasOtherVersion(database) || hasOtherRows(database, base, capture))
        .map(_ -> database.url());
  }

  /** A replay fills the last table once nothing more can refuse it. Early releases lack that. */
  static boolean isNeverReplayed(Database database) {
    return has(database, "restored_version")
        && (!has(database, "foreign_writes")
            || (has(database, "begun") && database.rows("TABLE reprise.begun LIMIT 1").isEmpty()));
  }

  private static boolean has(Database database, String table) {
    return !database.text("SELECT to_regclass('reprise.%s')".formatted(table)).isEmpty();
  }

  /** An earlier release kept only the start of it. */
  static boolean hasOtherVersion(Database database) {
    return !versionOf(database).startsWith(database.text("TABLE reprise.restored_version"));
  }

  private static boolean hasOtherRows(Database database, BaseState base, CaptureStart capture) {
    if (EarlyRestore.in(database).filter(it -> it.isUnwritten(database)).isPresent()) {
      return false;
    }
    Catalog own = Catalog.read(database);
    var layout = new TableMapping(capture.digestedCatalog(own), own);
    return Dump.hiddenRows(database, "the test URL").isEmpty()
        && !new Contents(database, base.first(), layout, layout.added()).differingRows().isEmpty();
  }

  private static String versionOf(Database database) {
    return BaseState.definitionsOf(database)
        + database.text(PROPERTIES)
        + database.text(INDEXES_AND_SEQUENCES)
        + otherObjectsOf(database);
  }

  /** The server's own objects too, and parts of others. ANALYZE may give a table a new version. */
  private static int otherObjectsOf(Database database) {
    var objects = new TreeMap<>(Fingerprint.of(database).objects());
    objects.keySet().removeIf(name -> name.startsWith("the table "));
    return objects.hashCode();
  }

  /** The replay itself tells of a server that is away. */
  private static <T> Optional<T> ask(ServerUrl url, Function<Database, Optional<T>> question) {
    try (Database database = Database.ifAnswering(url, _ -> {}).orElse(null)) {
      return database == null ? Optional.empty() : question.apply(database);
    }
  }
}
