package reprise.postgres.capture.production;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.AsOwner;
import reprise.postgres.state.scan.PlannedCode;
import reprise.postgres.state.scan.Rivals;
import reprise.postgres.state.scan.ScanSession;
import reprise.postgres.state.scan.SearchPaths;
import reprise.postgres.state.scan.Stakes;

/**
 * Queries some of production's relations without running what users have made since the snapshot.
 * The server plans by the present catalog, so that is checked just before each query. No query
 * waits for a lock, since its holder could change the catalog meanwhile. Code that is made between
 * the check and the query does run, so the query runs as one of its {@link Rivals} wherever it may.
 */
final class CheckedScan {
  private static final int MOST_WAITS = 100;

  private static final String FAMILY =
      """
      WITH RECURSIVE family (oid) AS (
        SELECT unnest(?::bigint[]::oid[])
        UNION SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = oid)
      SELECT %s FROM family JOIN pg_class c USING (oid) WHERE relpersistence <> 't'
      """;

  /** What their names lead to, and whether planning them involves any but built-in code. */
  private static final String STATE =
      FAMILY.formatted(
          """
          oid, (relkind, relname, (SELECT nspname FROM pg_namespace WHERE oid = relnamespace)),
          (SELECT count(*) FROM pg_depend WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
            AND classid IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass)
            AND objid = ANY (c.oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid
              UNION ALL SELECT oid FROM pg_statistic_ext WHERE stxrelid = c.oid)))
          """);

  /** The function takes a reader's lock on each index too, and frees them all at once. */
  private static final String AWAIT = FAMILY.formatted("pg_total_relation_size(oid)");

  /** Where clients take turns at a table, a reader gets it only by queueing and keeping it. */
  private static final String QUEUE =
      FAMILY.formatted(
              "'LOCK ' || string_agg('ONLY ' || oid::regclass, ', ' ORDER BY oid) || ' IN ACCESS"
                  + " SHARE MODE'")
          + " AND relkind IN ('r', 'p') AND (oid = ANY (?::bigint[]::oid[])"
          + " OR oid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock'))";

  private final Database reader;
  private final Database present;
  private final long[] relations;
  private final LongFunction<Overtaken> overtaken;
  private final List<List<String>> known;

  /** {@code reader} is in a transaction under the snapshot. */
  CheckedScan(
      Database reader, Database present, List<Long> relations, LongFunction<Overtaken> overtaken) {
    this.reader = reader;
    this.present = present;
    this.relations = relations.stream().mapToLong(Long::longValue).toArray();
    this.overtaken = overtaken;
    known = reader.rows(STATE, this.relations);
  }

  /**
   * Work that meets a lock is undone, and done again once that is free.
   *
   * @param xids as in {@link AsOwner}
   */
  <T> T run(Stakes stakes, Set<Integer> xids, Function<ScanSession, T> work) {
    var rivals = new Rivals(present, stakes, relations);
    if (!rivals.forbidden().isEmpty()) {
      throw overtaken.apply(relations[0]);
    }
    AsOwner owner = rivals.runner(xids).orElse(null);
    String path =
        rivals.exist() || !haveCode(known) ? SearchPaths.EVERY_SCHEMA : Rivals.CLOSED_SCHEMAS;
    String access = owner == null ? "; SET LOCAL transaction_read_only = on" : "";
    for (int waits = 0; waits < MOST_WAITS; waits++) {
      reader.execute("SAVEPOINT scan; SET lock_timeout = 1" + access);
      try {
        T result = work.apply(new ScanSession(reader, this::check, owner, path));
        reader.execute("SET lock_timeout = 0; RELEASE scan");
        return result;
      } catch (Failure failure) {
        if (failure.code != Failure.Code.LOCK_TIMEOUT) {
          throw failure;
        }
      }
      reader.execute("ROLLBACK TO scan; RELEASE scan");
      reader.execute(reader.text(QUEUE, relations, relations));
      reader.rows(AWAIT, relations);
    }
    throw overtaken.apply(relations[0]);
  }

  private static boolean haveCode(List<List<String>> state) {
    return state.stream().anyMatch(row -> !row.getLast().equals("0"));
  }

  private void check() {
    List<List<String>> now = present.rows(STATE, relations);
    var same = new HashSet<List<String>>();
    now.forEach(row -> same.add(row.subList(0, 2)));
    Set<Long> unsafe = haveCode(now) ? PlannedCode.tablesOf(present).keySet() : Set.of();
    for (List<String> row : known) {
      long oid = Long.parseLong(row.getFirst());
      if (!same.contains(row.subList(0, 2)) || unsafe.contains(oid)) {
        throw overtaken.apply(oid);
      }
    }
  }
}
