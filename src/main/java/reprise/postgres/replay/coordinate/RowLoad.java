package reprise.postgres.replay.coordinate;

import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.state.advance.RollForward;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.cut.Redefinition;

/**
 * Production's commits from one position up to another, to be loaded into a test database.
 *
 * @param skipped how many of the first are there already
 * @param asCaptured whether the schema is still that of the capture's start
 * @param keep false if they are to be rolled back, and only give their digests
 */
record RowLoad(long from, long to, long skipped, boolean asCaptured, boolean keep) {
  /** Runs one, in this process or in another. It returns what that adds to each digest. */
  interface Runner {
    Runner HERE = (load, cuts, database) -> load.run(cuts, database, load.commits(cuts));

    TableDigests run(RowLoad load, Cuts cuts, Database database);
  }

  RowLoad after(long commits) {
    return new RowLoad(from, to, skipped + commits, asCaptured, keep);
  }

  TableDigests run(Cuts cuts, Database database, Stream<Long> commits) {
    RollForward roll = rollForward(cuts, database);
    return keep ? roll.apply(commits, cuts::changesOf) : roll.forecast(commits, cuts::changesOf);
  }

  /** Those that changed the schema are left out, since they are run again. */
  Stream<Long> commits(Cuts cuts) {
    Set<Long> rerun =
        cuts.redefinitions(1, cuts.reach()).stream()
            .map(Redefinition::xid)
            .collect(Collectors.toSet());
    return cuts.index.commits(from, to).boxed().filter(xid -> !rerun.contains(xid)).skip(skipped);
  }

  RollForward rollForward(Cuts cuts, Database database) {
    var columns = new HashMap<String, List<String>>();
    for (Catalog.Relation table :
        asCaptured ? cuts.beginning.catalog().relations() : List.<Catalog.Relation>of()) {
      columns.put(
          ProductionNames.plain(table.qualified()),
          table.columns().stream().map(Catalog.Column::name).toList());
    }
    return new RollForward(
        database,
        keys(cuts, database),
        table -> columns.getOrDefault(ProductionNames.plain(table), List.of()));
  }

  static RowKeys keys(Cuts cuts, Database database) {
    return cuts.index.redefinitions().isEmpty()
        ? cuts.rows().keys
        : cuts.rows().keys.asIn(database);
  }
}
