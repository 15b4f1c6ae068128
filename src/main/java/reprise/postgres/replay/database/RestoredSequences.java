package reprise.postgres.replay.database;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.Sequences;
import reprise.postgres.state.scan.ScanSession;

/**
 * Where a test database's sequences stand. A replay hands out production's values wherever that is,
 * so no result would show a wrong position.
 */
public final class RestoredSequences {
  /** For each sequence, its name and a query for the value that it gives next. */
  private static final String NEXT =
      """
      SELECT seqrelid::regclass, format('SELECT last_value + is_called::int * %s::numeric FROM %s',
        seqincrement, seqrelid::regclass)
      FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
      WHERE relpersistence <> 't' AND relnamespace <> 'reprise'::regnamespace
        AND has_table_privilege(seqrelid, 'SELECT')
      """;

  /** The rising sequences that were made after the restore, each with the column that owns it. */
  private static final String NEW =
      """
      SELECT seqrelid::regclass, attrelid::regclass, quote_ident(attname)
      FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
        JOIN pg_depend ON classid = c.tableoid AND objid = c.oid AND refclassid = classid AND deptype IN ('a', 'i')
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
      WHERE seqincrement > 0 AND relpersistence = 'p' AND atttypid = seqtypid
        AND seqrelid::regclass::text NOT IN (SELECT name FROM reprise.ranges)
      """;

  private final Database database;
  private final String run;

  public RestoredSequences(Database database, String run) {
    this.database = database;
    this.run = run;
  }

  static void keep(Database database) {
    database.execute(
        """
        CREATE TABLE reprise.positions (name text PRIMARY KEY, next numeric);
        CREATE TABLE reprise.ranges AS SELECT seqrelid::regclass::text AS name, seqmin AS low, seqmax AS high
          FROM pg_sequence;
        CREATE TABLE reprise.misplaced (run text, how text, PRIMARY KEY (run, how))
        """);
    new RestoredSequences(database, "").accept();
  }

  /**
   * A capture may lack the draws from a sequence that it made, so a slice must draw on from its
   * rows.
   */
  public static void followNewColumns(Database database) {
    ScanSession scan = ScanSession.of(database);
    for (List<String> owned : database.rows(NEW)) {
      scan.open(owned.get(1));
      String last =
          scan.plan(
              owned.get(1),
              from -> "SELECT pg_catalog.max(%s) FROM %s r".formatted(owned.get(2), from),
              database::text);
      database.rows(
          "SELECT setval(seqrelid, last) FROM pg_sequence, CAST(nullif(?, '') AS bigint) AS last"
              + " WHERE seqrelid = ?::regclass AND last BETWEEN seqmin AND seqmax",
          last,
          owned.get(0));
    }
  }

  /** Refuses a sequence that would give values again, and notes one that would give fewer. */
  public void checkStart(AsRestored restored) {
    noteNarrowedRanges();
    var behind = new ArrayList<String>();
    for (List<String> moved :
        database.rows(
            """
            SELECT name, now, next, (sign(now - next) = sign(seqincrement))::text
            FROM reprise.positions JOIN pg_sequence ON seqrelid = to_regclass(name)
              JOIN jsonb_each_text(?::jsonb) ON key = name, CAST(value AS numeric) AS now
            WHERE now <> next ORDER BY seqrelid
            """,
            Json.MAPPER.writeValueAsString(nextValues()))) {
      String name = moved.get(0);
      String how =
          "the sequence %s would give %s next, and not %s"
              .formatted(name, moved.get(1), moved.get(2));
      if (moved.get(3).equals("true") || restored.isChanged("sequence", name)) {
        note(how + ", but its values were replaced by production's");
      } else {
        behind.add(how);
      }
    }
    if (!behind.isEmpty()) {
      throw Failure.refused(
          "%s: clients would get values again that production has used. Set it right, or restore again"
              .formatted(String.join("; ", behind)));
    }
  }

  /**
   * A replay does not repeat every draw of production's, so it may stay short of a bound that
   * production would have met. An earlier release's restore kept no ranges.
   */
  private void noteNarrowedRanges() {
    if (!database.text("SELECT to_regclass('reprise.ranges')").isEmpty()) {
      database
          .column(
              """
              SELECT format('the range of the sequence %s was narrowed, and a replay may draw fewer'
                ' values than production did', name)
              FROM reprise.ranges JOIN pg_sequence ON seqrelid::regclass::text = name
              WHERE seqmin > low OR seqmax < high
              """)
          .forEach(this::note);
    }
  }

  /**
   * Notes where changed code has moved a sequence otherwise than production's did. Production's own
   * last positions are only bounds, since others may draw too, and a replay draws in another order.
   */
  public void checkEnd(Sequences production, Catalog captured, Set<String> changedCode) {
    if (changedCode.isEmpty()) {
      return;
    }
    database
        .column("SELECT last_value::regclass FROM reprise.extra_draw WHERE is_called")
        .forEach(name -> note("after the change, more values are drawn from the sequence " + name));
    boolean sets =
        RestoredCode.of(database).all().stream()
                .anyMatch(it -> changedCode.contains(it.name()) && it.mayUse(Set.of("setval")))
            || captured.routines().stream()
                .anyMatch(it -> changedCode.contains(it.name()) && it.body().contains("setval"));
    for (List<String> position : sets ? production.positions() : List.<List<String>>of()) {
      database
          .column(
              "SELECT format('after the change, the sequence %s ends at %s, and not at %s',"
                  + " seqrelid::regclass, coalesce(last::text, 'its start'), theirs)"
                  + " FROM pg_sequence, pg_sequence_last_value(seqrelid) AS last,"
                  + " CAST(? AS bigint) AS theirs"
                  + " WHERE seqrelid = to_regclass(?) AND last IS DISTINCT FROM theirs",
              position.get(1), position.get(0))
          .forEach(this::note);
    }
  }

  /** Whether any stands elsewhere than the restore, or the last run, left it. */
  boolean haveMoved() {
    Map<String, String> kept = database.pairs("TABLE reprise.positions");
    return !kept.entrySet().containsAll(nextValues().entrySet());
  }

  private Map<String, String> nextValues() {
    var values = new TreeMap<String, String>();
    database.rows(NEXT).stream()
        .map(it -> "(%s, (%s))".formatted(Database.literal(it.get(0)), it.get(1)))
        .gather(Gatherers.windowFixed(Sequences.AT_ONCE))
        .forEach(some -> values.putAll(database.pairs("VALUES " + String.join(",", some))));
    return values;
  }

  /** What the checks have found in this run, in words. */
  public List<String> findings() {
    return database.column("SELECT how FROM reprise.misplaced WHERE run = ? ORDER BY 1", run);
  }

  /** Makes the present positions those that the next run must start from. */
  public void accept() {
    database.rows(
        "INSERT INTO reprise.positions SELECT key, value::numeric FROM jsonb_each_text(?::jsonb)"
            + " ON CONFLICT (name) DO UPDATE SET next = excluded.next RETURNING 1",
        Json.MAPPER.writeValueAsString(nextValues()));
  }

  private void note(String how) {
    database.rows(
        "INSERT INTO reprise.misplaced VALUES (?, ?) ON CONFLICT DO NOTHING RETURNING 1", run, how);
  }
}
