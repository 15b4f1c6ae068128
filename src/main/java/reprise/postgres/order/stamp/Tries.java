package reprise.postgres.order.stamp;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Miss;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;

/**
 * Keeps places for the running statements that may do without tries, which hold others up.
 *
 * <ul>
 *   <li>A {@link Miss} runs once, behind a commit that leaves its row failing its conditions.
 *   <li>An advisory lock is tried for just before its holder ends if it was refused, and just
 *       behind its last holder if it was granted.
 *   <li>A slow query of volatile code has a snapshot kept in each place, and runs under those.
 * </ul>
 */
final class Tries {
  /** One statement's places behind its start. */
  static final class Kept {
    private final List<StepOutput.Place> places = new ArrayList<>(0);

    /** Where it surely does what it did in production. */
    private StepOutput.@Nullable Place sure;

    /** If so, it may need the new definitions or the old ones, and is tried as any other. */
    boolean metSchemaChange;

    /** Where to run it, or null if it needs tries. That leaves its other places empty. */
    StepOutput.@Nullable Place onlyPlace(Action action, StepOutput.Place start) {
      boolean stoodStill = action.miss != null && places.isEmpty() && !action.stamping.overtaken;
      StepOutput.Place only =
          metSchemaChange && action.miss != null ? null : stoodStill ? start : sure;
      if (only != null) {
        places.add(start);
        places.stream().filter(it -> it != only).forEach(it -> it.fill(null));
      }
      return only;
    }

    /** Gives so many of the first places a step. */
    void fill(int count, Supplier<PendingStep> step) {
      for (int i = 0; i < places.size(); i++) {
        places.get(i).fill(i < count ? step.get() : null);
      }
    }
  }

  private final StepOutput output;
  private final Map<Action, Kept> running = new HashMap<>();
  private final Watchlist<Action> refused = new Watchlist<>();
  private final Watchlist<Action> granted = new Watchlist<>();

  Tries(StepOutput output) {
    this.output = output;
  }

  void begin(Action action) {
    if (action.wasRefused || action.wasGranted) {
      (action.wasRefused ? refused : granted).watch(action, allColumns(action.footprint.needs));
    } else if (action.miss == null && !action.keepsSnapshots) {
      return;
    }
    running.put(action, new Kept());
  }

  /** Takes a transaction just before the step that ends it gets its place. */
  void beforeEnd(CapturedTransaction holder) {
    if (refused.isEmpty()) {
      return;
    }
    List<Touch> keys = holder.stamping.held().stream().filter(Touch::isRow).toList();
    for (Action action : refused.find(allColumns(keys))) {
      if (action.transaction != holder && !holder.mayDrop) {
        refused.remove(action);
        keep(action, true);
      }
    }
  }

  void freed(CapturedTransaction source, List<Touch> locks) {
    if (!running.isEmpty() && TouchSet.conflict(PendingStep.SCHEMA, locks)) {
      running.values().forEach(it -> it.metSchemaChange = true);
    }
    if (!granted.isEmpty()) {
      for (Action action : granted.find(allColumns(locks))) {
        if (action.transaction.client != source.client) {
          keep(action, true);
        }
      }
    }
  }

  /**
   * Takes a statement that would be tried behind this transaction. False if it is none of these.
   */
  boolean defer(Action action, CapturedTransaction source) {
    Kept kept = running.isEmpty() ? null : running.get(action);
    if (kept != null && (kept.sure == null || kept.metSchemaChange)) {
      keep(action, action.miss != null && leavesItFailing(source, action.miss));
    }
    return kept != null;
  }

  /** Null if it is none of these. */
  @Nullable Kept end(Action action) {
    Kept kept = running.isEmpty() ? null : running.get(action);
    if (kept != null) {
      if (action.wasRefused && kept.sure == null) {
        keep(action, true);
      }
      refused.remove(action);
      granted.remove(action);
      running.remove(action);
    }
    return kept;
  }

  /** For a statement that the capture's end cuts off. */
  void abandon(Action action) {
    Kept kept = running.remove(action);
    if (kept != null) {
      kept.places.forEach(it -> it.fill(null));
    }
  }

  private void keep(Action action, boolean isSure) {
    Kept kept = Objects.requireNonNull(running.get(action));
    kept.places.add(output.reserve(action.transaction.client));
    kept.sure = isSure ? kept.places.getLast() : kept.sure;
  }

  private static boolean leavesItFailing(CapturedTransaction source, Miss miss) {
    if (!source.committed || source.defersCode || source.nests || source.rollsBackTo) {
      return false;
    }
    for (Action writer : source.actions.reversed()) {
      Miss.Evidence evidence = miss.after(writer.footprint);
      if (evidence != Miss.Evidence.UNTOUCHED) {
        return evidence == Miss.Evidence.FAILS_CONDITIONS;
      }
    }
    return false;
  }
}
