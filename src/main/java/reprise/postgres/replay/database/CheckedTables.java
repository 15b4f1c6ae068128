package reprise.postgres.replay.database;

import java.util.List;
import java.util.Optional;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.stored.CaptureStart;

/**
 * The proof that a database's tables still have the rows that were compared with the base's digests
 * while the capture recorded. It spares the replay that scan. Each table has a guard from before
 * the comparison until the replay's own takes its name, so no write goes unnoticed in between.
 *
 * @param storage what a change of rows without any write would alter
 */
public record CheckedTables(String storage) {
  private static final String TABLES =
      "FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')";

  /** An event trigger may write while a replay is prepared, which only a later scan would show. */
  private static final String OBSTACLES =
      """
      SELECT %1$s AND CASE WHEN %2$s THEN NOT pg_has_role(relowner, 'USAGE') ELSE relispartition END
      UNION ALL SELECT FROM pg_event_trigger WHERE evtname !~ '^reprise_(cut_off|commands|drops|tables)$'
      """
          .formatted(TABLES, ContentDigests.USERS_OWN);

  private static final String NOTE =
      """
      CREATE TABLE reprise.early_writes ();
      CREATE FUNCTION reprise.note_early_write() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp AS 'BEGIN INSERT INTO reprise.early_writes DEFAULT VALUES; RETURN NULL; END'
      """;

  private static final String GUARDS =
      """
      SELECT format('CREATE TRIGGER reprise_guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %%1$s'
        ' EXECUTE FUNCTION reprise.note_early_write(); ALTER TABLE ONLY %%1$s ENABLE ALWAYS TRIGGER reprise_guard',
        c.oid::regclass) %s AND %s
      """
          .formatted(TABLES, ContentDigests.USERS_OWN);

  /** It changes with a guard that is dropped, or turned off even for a moment. */
  private static final String GUARD_VERSIONS =
      "SELECT md5(ARRAY(SELECT (oid, xmin) FROM pg_trigger WHERE tgname = 'reprise_guard' ORDER BY"
          + " oid)::text)";

  private static final String STORAGE =
      """
      SELECT md5(ARRAY(SELECT (c.oid, relfilenode, ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum))
        %s AND %s ORDER BY c.oid)::text)
      """
          .formatted(TABLES, ContentDigests.USERS_OWN);

  /** Guards the tables, and then compares their rows. It proves nothing unless it can do both. */
  public static void check(Database database, CaptureStart capture) {
    if (!database.rows(OBSTACLES).isEmpty() || Dump.hiddenRows(database, "").isPresent()) {
      return;
    }
    database.execute("SET default_transaction_read_only = off");
    database.execute("BEGIN; " + NOTE);
    database.column(GUARDS).forEach(database::execute);
    database.execute(
        "CREATE TABLE reprise.checked_tables (guards text, storage text, writes text); COMMIT");
    List<String> before = stateOf(database);
    Catalog own = Catalog.read(database);
    var layout = new TableMapping(capture.digestedCatalog(own), own);
    BaseState base = BaseState.read(database, capture).orElseThrow();
    if (!before.getLast().isEmpty()
        && new Contents(database, base.first(), layout, layout.added()).differingRows().isEmpty()) {
      database.rows(
          "INSERT INTO reprise.checked_tables VALUES (?, ?, ?) RETURNING 1", before.toArray());
    }
  }

  /**
   * Takes the proof out of the database, just before a replay replaces the guards. It serves once,
   * since those guards forget what they have noted whenever a replay is prepared.
   */
  public static Optional<CheckedTables> take(Database database) {
    if (!exist(database)) {
      return Optional.empty();
    }
    List<List<String>> kept = database.rows("TABLE reprise.checked_tables");
    database.execute("TRUNCATE reprise.checked_tables");
    return kept.stream()
        .filter(stateOf(database)::equals)
        .map(row -> new CheckedTables(row.get(1)))
        .findFirst();
  }

  /** Comes just after the replay has replaced the guards, which waits for writes under way. */
  public boolean areUnchanged(Database database) {
    return !wereWritten(database) && storage.equals(database.text(STORAGE));
  }

  static boolean wereWritten(Database database) {
    return exist(database) && !database.rows("TABLE reprise.early_writes LIMIT 1").isEmpty();
  }

  private static boolean exist(Database database) {
    return !database.text("SELECT to_regclass('reprise.checked_tables')").isEmpty();
  }

  /** The counts show a crash, and a subscription's writes, which fire no such trigger. */
  private static List<String> stateOf(Database database) {
    return List.of(
        database.text(GUARD_VERSIONS), database.text(STORAGE), EarlyRestore.writesTo(database));
  }
}
