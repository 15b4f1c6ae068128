package reprise.postgres.order.doubt;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.ChangeOutline;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.Mend;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.nondeterminism.Nondeterminism;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.sql.text.Verb;

/**
 * Keeps a statement that cannot be repeated from tainting anything. It runs under a savepoint, and
 * whatever it then locks or writes otherwise than in production is put right.
 */
public final class Mender {
  /** The doubts that are only about values and the choice of rows. */
  private static final Set<Doubt> MENDABLE =
      Stream.concat(
              Nondeterminism.TRACEABLE.stream(),
              Stream.of(
                  Doubt.RACED,
                  Doubt.RACED_WRITE,
                  Doubt.RECOMPUTED,
                  Doubt.REDEFINED,
                  Doubt.EARLIER_ZONE,
                  Doubt.UNSURE_SETTING,
                  Doubt.STORED_TIME,
                  Doubt.BEFORE_BASE,
                  Doubt.INHERITED))
          .collect(Collectors.toUnmodifiableSet());

  private static final Set<Verb> VERBS = EnumSet.of(Verb.QUERY, Verb.DATA, Verb.COPY);

  /** Those to which a step may have to write production's rows. */
  public final Set<String> tables = new TreeSet<>();

  /** They are for one version of the schema. */
  public Mends mends;

  private final Doubts doubts;

  public Mender(Mends mends, Doubts doubts) {
    this.mends = mends;
    this.doubts = doubts;
  }

  /** Adds to the step's directions. Returns whether it then leaves production's rows. */
  public boolean mend(PendingStep step, Action action, Set<Doubt> reasons) {
    Footprint footprint = action.footprint;
    boolean generates = !footprint.values.unknown.isEmpty();
    if ((reasons.isEmpty() && !generates && !action.stamping.contained)
        || !canUndo(action, reasons)) {
      return false;
    }
    boolean upsets = !reasons.isEmpty() && Doubts.upsets(action, reasons);
    boolean writes =
        action.insertedNothing || (!action.hadNoEffect && !footprint.changes.isEmpty());
    Mends.Open open = mends.open(footprint, reasons);
    boolean afterRace = action.transaction.stamping.races() != 0;
    if (open.isSteady() && !afterRace && footprint.effects.command().isAny(0, Verb.CHANGES)) {
      step.directions.excuses.remove(Difference.ROW_COUNT);
    }
    if (!writes || !action.transaction.committed) {
      // Only its locks can outlast it or its transaction.
      if (upsets) {
        tryOut(step, action, true);
      }
      return upsets && !writes;
    }
    Optional<Mend> mend = plan(action, open);
    mend.ifPresent(
        it -> {
          tryOut(step, action, upsets);
          tables.addAll(it.tables);
          Objects.requireNonNull(action.outline).kinds().forEach(kind -> tables.add(kind.table()));
          step.mend = it;
          step.directions.writtenTables = it.tables;
          if (open.isSteady() && !footprint.effects.maySubcommit()) {
            step.directions.flags.add(Directions.Flag.COUNTS_WRITES);
          }
          if (action.stamping.contained
              ? reasons.isEmpty()
                  && !generates
                  && footprint.effects.maySubcommit()
                  && footprint.effects.onlyTriesToInsert()
              : action.insertedNothing && reasons.equals(Set.of(Doubt.RACED))) {
            step.directions.flags.add(Directions.Flag.GAVE_UP_INSERT);
          }
          if (afterRace && step.directions.race == Directions.Race.NONE) {
            step.directions.flags.add(Directions.Flag.MENDED_AFTER_RACE);
          }
          if (reasons.isEmpty() && generates) {
            doubts.count(Doubt.GENERATED, action.call.statement);
          }
        });
    return mend.isPresent();
  }

  /** Whether a write can be compared with production's row changes, and replaced by them. */
  public boolean covers(Action action, Set<Doubt> reasons) {
    return canUndo(action, reasons)
        && action.transaction.committed
        && !action.hadNoEffect
        && !action.footprint.changes.isEmpty()
        && plan(action, mends.open(action.footprint, reasons)).isPresent();
  }

  private static boolean canUndo(Action action, Set<Doubt> reasons) {
    return MENDABLE.containsAll(reasons)
        && VERBS.contains(action.verb)
        && !action.failed()
        && !action.footprint.releases.isEmpty()
        && Mends.canUndo(action.footprint.effects);
  }

  private Optional<Mend> plan(Action action, Mends.Open open) {
    CapturedTransaction transaction = action.transaction;
    ChangeOutline outline = action.outline;
    if (outline == null
        || transaction.stamping.doubtful
        || transaction.defersCode
        || doubts.isTainted(action.footprint.changes)
        // The stream has nothing of a statement that was rolled back to a savepoint.
        || (outline.kinds().isEmpty() && transaction.rollsBackTo)) {
      return Optional.empty();
    }
    return mends.of(action.footprint, outline, open);
  }

  private static void tryOut(PendingStep step, Action action, boolean choosesRows) {
    action.transaction.stamping.block = true;
    step.directions.action = Directions.Action.LAST_TRY;
    if (choosesRows) {
      step.directions.flags.add(Directions.Flag.CHOOSES_ROWS);
    }
  }
}
