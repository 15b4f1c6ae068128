package reprise.postgres.replay.coordinate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.replay.database.RestoredSequences;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.cut.Redefinition;
import reprise.postgres.state.scan.ContentDigests;

/** One database's way from the base to later positions of its capture. Use it off the loop. */
final class AdvancingDatabase {
  private final Cuts cuts;
  private final BaseState base;
  private long position;

  /** They follow from the base and the row changes. Null once the schema has changed. */
  private @Nullable TableDigests summed;

  AdvancingDatabase(Cuts cuts, BaseState base) {
    this(cuts, base, base.position(), base.first());
  }

  /** One that has come to a position with these digests, and with the base's schema. */
  AdvancingDatabase(Cuts cuts, BaseState base, long position, TableDigests digests) {
    this.cuts = cuts;
    this.base = base;
    this.position = position;
    summed = digests;
  }

  /** The same database, for a capture that has grown. */
  AdvancingDatabase in(Cuts longer) {
    return new AdvancingDatabase(longer, base, position, requireNonNull(summed));
  }

  boolean isOf(Manifest capture) {
    return cuts.isOf(capture);
  }

  boolean canReach(long goal) {
    return goal >= position;
  }

  /** Goes as near as row changes alone take it. */
  void rollToward(Database database, long goal, Runnable pulse) {
    if (goal < position) {
      throw Failure.refused(
          "the base is from request %d on, so nothing before that can be replayed on it"
              .formatted(position));
    }
    roll(
        database,
        cuts.redefinitions(position, goal).stream()
            .mapToLong(Redefinition::at)
            .reduce(goal, Math::min),
        pulse);
  }

  /** Goes all the way, in a database that has been prepared for a run. */
  void goTo(Database database, long goal, Consumer<Redefinition> run) {
    for (Redefinition redefinition : cuts.redefinitions(position, goal)) {
      roll(database, redefinition.at(), () -> {});
      run.accept(redefinition);
      summed = null;
    }
    roll(database, goal, () -> {});
    if (summed == null) {
      RestoredSequences.followNewColumns(database);
    }
  }

  /** From an obstacle to the capture's end, it applies whatever it still can. */
  void passObstacle(Database database) {
    RowLoad load = loadUpTo(cuts.end, true);
    load.rollForward(cuts, database)
        .skippingWhatFails()
        .apply(
            load.commits(cuts),
            xid -> cuts.rows().find(xid).map(RowIndex.Commit::changes).orElse(List.of()));
    position = cuts.end;
    summed = null;
  }

  /** Production's digests at a later position, unless the schema changes before it. */
  Optional<TableDigests> forecast(Database database, long later, Runnable pulse) {
    return cuts.redefinitions(position, later).isEmpty()
        ? Optional.of(sum(digests(database), loadUpTo(later, false).run(cuts, database, pulse)))
        : Optional.empty();
  }

  /** Those of the position that it is at. */
  TableDigests digests(Database database) {
    if (summed != null) {
      return summed;
    }
    var names = new TreeMap<>(BaseState.of(database, cuts.capture).last().tables());
    names.putAll(base.first().tables());
    return new Contents(
            database, new TableDigests(names), layoutAt(database, cuts, position), Set.of())
        .digests();
  }

  /**
   * A capture has no catalog from between its schema changes, so there the database's own counts.
   */
  static TableMapping layoutAt(Database database, Cuts cuts, long position) {
    Catalog own = Catalog.read(database);
    return new TableMapping(
        cuts.redefinitions(1, position).isEmpty() ? cuts.beginning.catalog() : own, own);
  }

  private void roll(Database database, long goal, Runnable pulse) {
    if (goal > position) {
      TableDigests added = loadUpTo(goal, true).run(cuts, database, pulse);
      summed = summed == null ? null : sum(summed, added);
      position = goal;
    }
  }

  private RowLoad loadUpTo(long goal, boolean keep) {
    return new RowLoad(position, goal, summed != null, keep);
  }

  private static TableDigests sum(TableDigests before, TableDigests added) {
    var spelling = new ProductionNames(before.tables().keySet());
    var spelt = new TreeMap<String, TableDigests.Digest>();
    added.tables().forEach((name, digest) -> spelt.put(spelling.of(name), digest));
    return ContentDigests.sum(before, new TableDigests(spelt));
  }
}
