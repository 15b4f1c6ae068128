package reprise.postgres.replay;

import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.base.OwnersRights;
import reprise.postgres.cuts.Cuts;
import reprise.postgres.objects.Catalog;
import reprise.postgres.server.Database;
import reprise.postgres.state.TouchedRows;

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
  TableDigests digestsOf(Database database, Attempt.Ticket ticket) {
    Catalog catalog = Catalog.read(database);
    TableDigests all =
        new Contents(database, TableDigests.NONE, new Layout(catalog, catalog), Set.of()).digests();
    var touched = new TouchedRows(database, cuts.rows().keys.asIn(database));
    // Reading a value may run a domain's check. None of this outlasts the transaction.
    database.text("SELECT set_config('reprise.run', ?, false)", ticket.token());
    database.execute("SET reprise.applying = 'on'; BEGIN");
    new OwnersRights(database).lend();
    cuts.index
        .commits(cut, beyond)
        .forEachOrdered(xid -> cuts.changesOf(xid).forEach(touched::add));
    var rest = new TreeMap<>(Digests.sum(all, touched.leftOut()).tables());
    database.execute("ROLLBACK");
    database.column(UNLOGGED).forEach(rest::remove);
    rest.keySet()
        .removeIf(table -> Objects.requireNonNull(cuts.capture.closing()).taints(table, 1, beyond));
    return new TableDigests(rest);
  }
}
