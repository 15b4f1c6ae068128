package reprise.postgres.replay.coordinate;

import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.Xids;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.state.advance.RollForward;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.cut.Redefinition;

/**
 * Production's commits from one position up to another, to be loaded into a test database.
 *
 * @param asCaptured whether the schema is still that of the capture's start
 * @param keep false if they are to be rolled back, and only give their digests
 */
record RowLoad(long from, long to, boolean asCaptured, boolean keep) {
  /** The commits that this process has loaded. */
  static final AtomicLong LOADED = new AtomicLong();

  /** A process's loads share its heap, the later ones with smaller batches. */
  private static final AtomicInteger RUNNING = new AtomicInteger();

  /** Returns what that adds to each digest. {@code pulse} is called now and then, and may throw. */
  TableDigests run(Cuts cuts, Database database, Runnable pulse) {
    Xids commits = cuts.commitsBetween(from, to);
    rerun(cuts).forEach(commits::remove);
    try {
      long heap = cuts.capture.start.loop.env().heapBytes() / RUNNING.incrementAndGet();
      TableDigests added =
          rollForward(cuts, database)
              .roll(cuts.rows().log, cuts.beginning.snapshot(), commits, keep, heap, pulse);
      LOADED.addAndGet(commits.count());
      return added;
    } finally {
      RUNNING.decrementAndGet();
    }
  }

  /** In their order. */
  Stream<Long> commits(Cuts cuts) {
    Set<Long> rerun = rerun(cuts);
    return cuts.index.commits(from, to).boxed().filter(xid -> !rerun.contains(xid));
  }

  /** Those that changed the schema are left out, since they are run again. */
  private static Set<Long> rerun(Cuts cuts) {
    return cuts.redefinitions(1, cuts.reach()).stream()
        .map(Redefinition::xid)
        .collect(Collectors.toSet());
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
