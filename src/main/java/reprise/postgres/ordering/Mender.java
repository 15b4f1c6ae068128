package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.Mends;
import reprise.postgres.replay.Directions;
import reprise.postgres.rows.Edit;
import reprise.postgres.text.Verb;

/**
 * Keeps a statement that cannot be repeated from tainting anything. It runs under a savepoint, and
 * whatever it then locks or writes otherwise than in production is put right.
 */
final class Mender {
  /** The doubts that are only about values and the choice of rows. */
  private static final Set<Doubt> MENDABLE =
      EnumSet.of(
          Doubt.VOLATILE,
          Doubt.SERVER_STATE,
          Doubt.MATERIALIZED,
          Doubt.ARBITRARY,
          Doubt.SKIPS_LOCKED,
          Doubt.GENERATED,
          Doubt.CURRENT_VALUE,
          Doubt.RACED,
          Doubt.RACED_WRITE,
          Doubt.BEFORE_BASE,
          Doubt.INHERITED);

  private static final Set<Verb> VERBS = EnumSet.of(Verb.QUERY, Verb.DATA, Verb.COPY);

  /** Whether any step may have to write production's rows. */
  boolean hasEdits;

  private final Mends mends;
  private final Doubts doubts;

  Mender(Mends mends, Doubts doubts) {
    this.mends = mends;
    this.doubts = doubts;
  }

  /** Adds to the step's directions. Returns whether it then leaves production's rows. */
  boolean mend(Step step, Action action, Set<Doubt> reasons) {
    Footprint footprint = action.footprint;
    if ((reasons.isEmpty() && footprint.values.unknown.isEmpty()) || !canUndo(action, reasons)) {
      return false;
    }
    boolean upsets = !reasons.isEmpty() && Doubts.upsets(action, reasons);
    boolean writes = !action.hadNoEffect && !footprint.changes.isEmpty();
    if (!writes || !action.transaction.committed) {
      // Only its locks can outlast it or its transaction.
      if (upsets) {
        tryOut(step, action, true);
      }
      return upsets && !writes;
    }
    Optional<Mends.Mend> mend = plan(action, reasons, upsets);
    mend.ifPresent(
        it -> {
          tryOut(step, action, upsets);
          hasEdits = true;
          step.directions.edits = Edit.encode(it.edits());
          step.directions.writtenTables = it.tables();
          if (reasons.isEmpty()) {
            doubts.count(Doubt.GENERATED, action.call.statement);
          }
        });
    return mend.isPresent();
  }

  private static boolean canUndo(Action action, Set<Doubt> reasons) {
    return MENDABLE.containsAll(reasons)
        && VERBS.contains(action.verb)
        && !action.failed()
        && !action.footprint.releases.isEmpty()
        && Mends.canUndo(action.footprint.effects);
  }

  /** The cells in doubt are those that it would otherwise taint. */
  private Optional<Mends.Mend> plan(Action action, Set<Doubt> reasons, boolean upsets) {
    Footprint footprint = action.footprint;
    Transaction transaction = action.transaction;
    if (transaction.doubtful || transaction.defersCode || doubts.isTainted(footprint.changes)) {
      return Optional.empty();
    }
    List<Footprint.Cells> doubted = new ArrayList<>(footprint.values.unknown);
    if (!reasons.isEmpty()) {
      doubted.addAll(upsets ? footprint.changes : footprint.reachedByValues());
    }
    return footprint
        .values
        .rowChanges()
        // The stream has nothing of a statement that was rolled back to a savepoint.
        .filter(changes -> !changes.isEmpty() || !transaction.rollsBackTo)
        .flatMap(changes -> mends.of(footprint, changes, doubted));
  }

  private static void tryOut(Step step, Action action, boolean choosesRows) {
    action.transaction.block = true;
    step.directions.action = Directions.Action.LAST_TRY;
    if (choosesRows) {
      step.directions.flags.add(Directions.Flag.CHOOSES_ROWS);
    }
  }
}
