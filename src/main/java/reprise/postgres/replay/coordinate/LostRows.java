package reprise.postgres.replay.coordinate;

import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.state.advance.TouchedRows;
import reprise.postgres.state.base.OwnersRights;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.scan.ContentDigests;

/**
 * Compares a lost attempt's database with the next attempt's, which is at a cut. The lost one has
 * had every commit before the cut and some after it, so the rows that those touch are left out.
 *
 * @param beyond no request from this one on has run
 */
record LostRows(Cuts cuts, long cut, long beyond) {
  /** A crash empties them. */
  private static final String UNLOGGED =
      "SELECT coalesce(pg_partition_root(oid), oid)::regclass FROM pg_class WHERE relpersistence ="
          + " 'u'";

  boolean canBeCompared() {
    return cut > 1 && beyond <= cuts.reach() && cuts.redefinitions(cut, beyond).isEmpty();
  }

  /** Those of the tables, without those rows. */
  TableDigests digestsOf(Database database, ReplayAttempt.Ticket ticket) {
    Catalog catalog = Catalog.read(database);
    TableDigests all =
        new Contents(database, TableDigests.NONE, new TableMapping(catalog, catalog), Set.of())
            .digests();
    var touched = new TouchedRows(database, cuts.rows().keys.asIn(database));
    // Reading a value may run a domain's check. None of this outlasts the transaction.
    database.text("SELECT set_config('reprise.run', ?, false)", ticket.token());
    database.execute("SET reprise.applying = 'on'; BEGIN");
    new OwnersRights(database).lend();
    cuts.index
        .commits(cut, beyond)
        .forEachOrdered(xid -> cuts.changesOf(xid).forEach(touched::add));
    var rest = new TreeMap<>(ContentDigests.sum(all, touched.leftOut()).tables());
    database.execute("ROLLBACK");
    database.column(UNLOGGED).forEach(rest::remove);
    rest.keySet()
        .removeIf(table -> Objects.requireNonNull(cuts.capture.closing()).taints(table, 1, beyond));
    return new TableDigests(rest);
  }
}
