package reprise.postgres.order.stamp;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.order.doubt.OldDefinitions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Snapshot;

/**
 * The statements that have begun and not ended, and what other sessions do to them meanwhile. Each
 * leaves a watchlist once it has nothing more to learn there, so a commit does not visit the whole
 * queue of a hot row.
 */
final class RunningStatements {
  /** Each with the place where it began. */
  private final Map<Action, StepOutput.Place> all = new LinkedHashMap<>();

  /** Most end before any lock is freed, and are never put on the watchlists. */
  private final SequencedSet<Action> unwatched = new LinkedHashSet<>();

  /** Those that only a schema change can disturb are watched only once there has been one. */
  private final Set<Action> watchedReads = new HashSet<>();

  private final Watchlist<Action> mayWait = new Watchlist<>();
  private final Watchlist<Action> mayRace = new Watchlist<>();
  private final Watchlist<Action> mayRaceUnseen = new Watchlist<>();
  private final Watchlist<Action> mayRecompute = new Watchlist<>();
  private final Watchlist<Action> withTries = new Watchlist<>();
  private final Watchlist<Action> withTriesForItsRows = new Watchlist<>();
  private final List<Watchlist<Action>> watchlists =
      List.of(mayWait, mayRace, mayRaceUnseen, mayRecompute, withTries, withTriesForItsRows);

  /** Those whose code may lock tables, until another session frees any lock, even a reader's. */
  private final Set<Action> lockingTables = new HashSet<>();

  /** The pinned reads whose code may have waited for a schema change, once they were bound. */
  private final Set<Action> behindSchemaChange = new HashSet<>();

  void add(Action action, StepOutput.Place start) {
    all.put(action, start);
    Effects effects = action.footprint.effects;
    if (!action.tooLate && effects.mayLockTables() && !effects.isExclusive()) {
      lockingTables.add(action);
    }
    if (!action.tooLate && !onlyNeedsSchema(action)) {
      unwatched.add(action);
    }
  }

  /** Whether it must run after a commit that its snapshot does not see. */
  boolean waitedAfterBind(Action action) {
    return !behindSchemaChange.isEmpty() && behindSchemaChange.remove(action);
  }

  /** Returns the place where it began. */
  StepOutput.Place remove(Action action) {
    if (!lockingTables.isEmpty()) {
      lockingTables.remove(action);
    }
    if (onlyNeedsSchema(action) ? watchedReads.remove(action) : !unwatched.remove(action)) {
      watchlists.forEach(list -> list.remove(action));
    }
    return Objects.requireNonNull(all.remove(action));
  }

  /** From here on, it has waited only if a lock is freed that a replay holds too. */
  void mayHaveEnded(Action action) {
    if (unwatched.remove(action)) {
      watch(action);
    }
    mayWait.remove(action);
  }

  /** When the one that began first did so. */
  long oldest() {
    return all.keySet().stream().mapToLong(it -> it.call.start).min().orElse(Long.MAX_VALUE);
  }

  void forEach(BiConsumer<Action, StepOutput.Place> visitor) {
    all.forEach(visitor);
  }

  /**
   * Notes that a transaction frees locks.
   *
   * @param inReplay those of them that a replay holds until here. A failure keeps none.
   * @return the statements to try now, in the order in which they began
   */
  List<Action> release(
      CapturedTransaction source, List<Touch> locks, List<Touch> inReplay, boolean commits) {
    if (!lockingTables.isEmpty()) {
      lockingTables.forEach(it -> it.stamping.waited |= it.transaction.client != source.client);
      lockingTables.removeIf(it -> it.stamping.waited);
    }
    if (locks.isEmpty() || all.isEmpty()) {
      return List.of();
    }
    while (!unwatched.isEmpty()) {
      watch(unwatched.removeFirst());
    }
    var release = new Release(source, commits, OldDefinitions.passRunningStatements(source));
    if (TouchSet.conflict(PendingStep.SCHEMA, locks)) {
      for (Action other : all.keySet()) {
        if (onlyNeedsSchema(other) && watchedReads.add(other)) {
          watch(other);
        }
        if (release.mayHaveHeldCodeUp(other)) {
          behindSchemaChange.add(other);
        }
      }
    }
    List<Cells> changes = commits ? source.changes : List.of();
    for (Action other : release.reached(mayWait, allColumns(locks))) {
      if (!commits || other.mayHaveAwaited(source)) {
        other.stamping.waited = true;
        mayWait.remove(other);
      }
    }
    for (Action other : release.reached(mayRaceUnseen, changes)) {
      other.stamping.overtakenUnseen = true;
      mayRaceUnseen.remove(other);
    }
    for (Action other : release.reached(mayRecompute, changes)) {
      if (source.actions.stream().anyMatch(it -> other.footprint.mayRecomputeAfter(it.footprint))) {
        other.stamping.recomputed = true;
        mayRecompute.remove(other);
      }
    }
    Set<Action> disturbed = release.reached(withTries, allColumns(inReplay));
    Set<Action> inItsRows = release.reached(withTriesForItsRows, changes);
    disturbed.addAll(inItsRows);
    disturbed.forEach(other -> other.stamping.waited = true);
    for (Action other : release.reached(mayRace, changes)) {
      Snapshot after = other.call.after;
      other.stamping.overtaken = true;
      if (after == null || after.sees(source.xid)) {
        other.stamping.raced = true;
        disturbed.add(other);
      }
    }
    if (disturbed.isEmpty()) {
      return List.of();
    }
    List<Action> tried =
        disturbed.stream()
            .sorted(Comparator.comparing(all::get))
            .filter(other -> takeTry(other, inItsRows.contains(other)))
            .toList();
    for (Action other : tried) {
      if (other.failed()) {
        mayWait.find(allColumns(other.locks())).forEach(it -> it.stamping.behindFailure = true);
      }
    }
    return tried;
  }

  private static boolean onlyNeedsSchema(Action action) {
    return !action.failed()
        && action.footprint.needs.isEmpty()
        && action.needs.isEmpty()
        && (action.isUnpinnedRead || !action.floats());
  }

  /**
   * {@code lockFree} is true if it only changes routines and rights, which takes no table's lock.
   */
  private record Release(CapturedTransaction source, boolean commits, boolean lockFree) {
    /** A pinned read's snapshot already puts it on its side of a commit. */
    boolean reaches(Action other) {
      return other.transaction.client != source.client
          && !(commits && source.xid != 0 && other.isPinnedRead())
          && (!lockFree || other.failed() || other.footprint.effects.mayLockTables());
    }

    /** A Bind locks the tables that its text names. A routine locks its own as it runs. */
    boolean mayHaveHeldCodeUp(Action other) {
      Effects effects = other.footprint.effects;
      return commits
          && !lockFree
          && other.transaction.client != source.client
          && other.isPinnedRead()
          && !effects.routines().isEmpty()
          && other.mayHaveAwaited(source)
          && !other.isSkipped()
          && (effects.code.readsAnything
              || effects.isOpaque()
              || effects.accesses.stream().anyMatch(it -> !effects.named.contains(it.table())));
    }

    Set<Action> reached(Watchlist<Action> list, List<Cells> cells) {
      Set<Action> found = list.find(cells);
      found.removeIf(other -> !reaches(other));
      return found;
    }
  }

  private void watch(Action action) {
    Footprint footprint = action.footprint;
    List<Cells> needs =
        action.needs.isEmpty() ? PendingStep.SCHEMA_CELLS : allColumns(action.needs);
    mayWait.watch(action, needs);
    if (action.floats()) {
      mayRace.watch(action, footprint.actual.exposed);
      mayRaceUnseen.watch(action, footprint.actual.exposedUnseen);
      mayRecompute.watch(action, footprint.recomputed);
    }
    if (action.mayBeTried() && !action.seeksPlace) {
      // Only a change of its row can matter to a miss.
      withTries.watch(action, action.miss == null ? needs : PendingStep.SCHEMA_CELLS);
      withTriesForItsRows.watch(
          action, allColumns(footprint.needs.stream().filter(it -> !it.isWholeTable()).toList()));
    }
  }

  private boolean takeTry(Action action, boolean forItsRows) {
    boolean worthTrying =
        action.mayBeTried()
            && !action.seeksPlace
            && action.stamping.wasDisturbed()
            && !action.lostOneRow();
    boolean taken = worthTrying && action.stamping.hasTry(forItsRows);
    if (taken) {
      action.stamping.useTry(forItsRows);
    }
    if (!worthTrying || !action.stamping.hasTry(true)) {
      withTriesForItsRows.remove(action);
    }
    if (!worthTrying || !action.stamping.hasTry(false)) {
      withTries.remove(action);
      if (action.stamping.raced) {
        mayRace.remove(action);
      }
    }
    return taken;
  }
}
