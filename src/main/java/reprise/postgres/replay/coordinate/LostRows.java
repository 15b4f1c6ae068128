package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.state.advance.TouchedRows;
import reprise.postgres.state.base.OwnersRights;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.scan.ContentDigests;
import reprise.replay.Slicer.Resuming.Comparison;
import reprise.run.Slice;

/**
 * Compares a lost attempt's database with the next attempt's, which is at a cut. The lost one has
 * had every commit before the cut and some after it, so a difference in the rows that those touch
 * proves nothing either way.
 *
 * @param beyond no request from this one on has run
 */
record LostRows(Cuts cuts, ReplayAttempt.Ticket lost, ReplayAttempt.Ticket next, long beyond) {
  /** A crash empties them. */
  private static final String UNLOGGED =
      "SELECT coalesce(pg_partition_root(oid), oid)::regclass FROM pg_class WHERE relpersistence ="
          + " 'u'";

  /** A session's commits may be asynchronous by a default, or by the code that it calls. */
  private static final String MAY_BE_ASYNCHRONOUS =
      """
      SELECT WHERE current_setting('synchronous_commit') = 'off' OR EXISTS (
        SELECT FROM (SELECT setconfig::text FROM pg_db_role_setting
          UNION ALL SELECT concat(proconfig, prosrc) FROM pg_proc
          WHERE oid >= 16384 AND pronamespace IS DISTINCT FROM to_regnamespace('reprise')) AS found (words)
        WHERE words ~* 'synchronous_commit')
      """;

  static long startOf(ReplayAttempt.Ticket attempt) {
    Slice slice = attempt.slice();
    return slice == null ? 1 : slice.from();
  }

  /** {@code asyncCommit} tells whether the run or its clients have asked for that. */
  Comparison compare(ServerUrl server, boolean asyncCommit) {
    long cut = startOf(next);
    var equal = new Comparison(List.of(), cut);
    var unknown = new Comparison(List.of(), startOf(lost));
    if (cut <= startOf(lost)) {
      return equal;
    }
    try (var old = new Database(server.withDatabase(lost.database()));
        var fresh = new Database(server.withDatabase(next.database()))) {
      TableDigests left = digestsOf(old);
      TableDigests atCut = digestsOf(fresh);
      if (left.differences(atCut).isEmpty()) {
        return equal;
      }
      if (beyond > cuts.reach()
          || !cuts.redefinitions(cut, beyond).isEmpty()
          || asyncCommit
          || !old.rows(MAY_BE_ASYNCHRONOUS).isEmpty()) {
        return unknown;
      }
      List<String> differing =
          untouched(old, lost, left).differences(untouched(fresh, next, atCut));
      return differing.isEmpty() ? unknown : new Comparison(differing, cut);
    }
  }

  private static TableDigests digestsOf(Database database) {
    Catalog catalog = Catalog.read(database);
    return new Contents(database, TableDigests.NONE, new TableMapping(catalog, catalog), Set.of())
        .digests();
  }

  /** Takes the rows that later commits touch out of {@code all}. */
  private TableDigests untouched(Database database, ReplayAttempt.Ticket ticket, TableDigests all) {
    var touched = new TouchedRows(database, cuts.rows().keys.asIn(database));
    // Reading a value may run a domain's check. None of this outlasts the transaction.
    database.text("SELECT set_config('reprise.run', ?, false)", ticket.token());
    database.execute("SET reprise.applying = 'on'; BEGIN");
    new OwnersRights(database).lend();
    cuts.index
        .commits(startOf(next), beyond)
        .forEachOrdered(xid -> cuts.changesOf(xid).forEach(touched::add));
    var rest = new TreeMap<>(ContentDigests.sum(all, touched.leftOut()).tables());
    database.execute("ROLLBACK");
    database.column(UNLOGGED).forEach(rest::remove);
    rest.keySet().removeIf(table -> cuts.capture.end.closing.taints(table, 1, beyond));
    return new TableDigests(rest);
  }
}
