package reprise.postgres.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.cuts.Cuts;
import reprise.postgres.cuts.Redefinition;
import reprise.postgres.objects.Catalog;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowKeys;
import reprise.postgres.server.Database;
import reprise.postgres.state.BaseState;
import reprise.postgres.state.RollForward;

/** One database's way from the base to later positions of its capture. Use it off the loop. */
final class Approach {
  private final Cuts cuts;
  private final BaseState base;
  private long position;

  /** They follow from the base and the row changes. Null once the schema has changed. */
  private @Nullable TableDigests summed;

  Approach(Cuts cuts, BaseState base) {
    this.cuts = cuts;
    this.base = base;
    position = base.position();
    summed = base.first();
  }

  /** Goes as near as row changes alone take it. */
  void rollToward(Database database, long goal) {
    if (goal < position) {
      throw Failure.refused(
          "the base is from request %d on, so nothing before that can be replayed on it"
              .formatted(position));
    }
    roll(
        database,
        cuts.redefinitions(position, goal).stream()
            .mapToLong(Redefinition::at)
            .reduce(goal, Math::min));
  }

  /** Goes all the way, in a database that has been prepared for a run. */
  void goTo(Database database, long goal, Consumer<Redefinition> run) {
    for (Redefinition redefinition : cuts.redefinitions(position, goal)) {
      roll(database, redefinition.at());
      run.accept(redefinition);
      summed = null;
    }
    roll(database, goal);
    if (summed == null) {
      Positions.followNewColumns(database);
    }
  }

  /** From an obstacle to the capture's end, it applies whatever it still can. */
  void passObstacle(Database database) {
    rollForward(database)
        .skippingWhatFails()
        .apply(
            commitsUpTo(cuts.end),
            xid -> cuts.rows().find(xid).map(RowIndex.Commit::changes).orElse(List.of()));
    position = cuts.end;
    summed = null;
  }

  /** Production's digests at a later position, unless the schema changes before it. */
  Optional<TableDigests> forecast(Database database, long later) {
    return cuts.redefinitions(position, later).isEmpty()
        ? Optional.of(
            sum(
                digests(database),
                rollForward(database).forecast(commitsUpTo(later), cuts::changesOf)))
        : Optional.empty();
  }

  /** Those of the position that it is at. */
  TableDigests digests(Database database) {
    if (summed != null) {
      return summed;
    }
    var names = new TreeMap<>(base.last().tables());
    names.putAll(base.first().tables());
    return new Contents(
            database, new TableDigests(names), layoutAt(database, cuts, position), Set.of())
        .digests();
  }

  /**
   * A capture has no catalog from between its schema changes, so there the database's own counts.
   */
  static Layout layoutAt(Database database, Cuts cuts, long position) {
    Catalog own = Catalog.read(database);
    return new Layout(
        cuts.redefinitions(1, position).isEmpty() ? cuts.beginning.catalog() : own, own);
  }

  RowKeys keys(Database database) {
    return cuts.index.redefinitions().isEmpty()
        ? cuts.rows().keys
        : cuts.rows().keys.asIn(database);
  }

  private void roll(Database database, long goal) {
    if (goal > position) {
      TableDigests added = rollForward(database).apply(commitsUpTo(goal), cuts::changesOf);
      summed = summed == null ? null : sum(summed, added);
      position = goal;
    }
  }

  private Stream<Long> commitsUpTo(long goal) {
    Set<Long> rerun =
        cuts.redefinitions(1, cuts.reach()).stream()
            .map(Redefinition::xid)
            .collect(Collectors.toSet());
    return cuts.index.commits(position, goal).boxed().filter(xid -> !rerun.contains(xid));
  }

  private RollForward rollForward(Database database) {
    var columns = new HashMap<String, List<String>>();
    for (Catalog.Relation table :
        summed == null ? List.<Catalog.Relation>of() : cuts.beginning.catalog().relations()) {
      columns.put(
          Spelling.plain(table.qualified()),
          table.columns().stream().map(Catalog.Column::name).toList());
    }
    return new RollForward(
        database, keys(database), table -> columns.getOrDefault(Spelling.plain(table), List.of()));
  }

  private static TableDigests sum(TableDigests before, TableDigests added) {
    var spelling = new Spelling(before.tables().keySet());
    var spelt = new TreeMap<String, TableDigests.Digest>();
    added.tables().forEach((name, digest) -> spelt.put(spelling.of(name), digest));
    return Digests.sum(before, new TableDigests(spelt));
  }
}
