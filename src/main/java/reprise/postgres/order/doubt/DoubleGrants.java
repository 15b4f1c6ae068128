package reprise.postgres.order.doubt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Verb;

/**
 * Finds a foreign key's check and a FOR UPDATE that held one row at once. A check that has waited
 * for an update which then rolls back does not look at the row's locks again, so PostgreSQL can
 * grant both. In a replay one of them waits for the other.
 */
public final class DoubleGrants {
  /** How many of its transaction's statements are looked at, on each side of one. */
  private static final int REACH = 64;

  /** The running statements, by row. */
  private final Map<Touch, List<Action>> checks = new HashMap<>();

  private final Map<Touch, List<Action>> lockers = new HashMap<>();
  private final Set<Action> found = new HashSet<>();

  public void begin(Action action) {
    boolean locks = action.footprint.effects.locking.forUpdate;
    for (Touch row : rowsOf(action)) {
      for (Action other : (locks ? checks : lockers).getOrDefault(row, List.of())) {
        long bothHeld = Math.max(action.call.end, other.call.end);
        if (holdsPast(action, bothHeld)
            && holdsPast(other, bothHeld)
            && checksAtOnce(locks ? other : action)) {
          found.add(action);
          found.add(other);
        }
      }
      (locks ? lockers : checks).computeIfAbsent(row, _ -> new ArrayList<>(1)).add(action);
    }
  }

  /** Returns whether it is one of such a pair. */
  public boolean end(Action action) {
    Map<Touch, List<Action>> own = action.footprint.effects.locking.forUpdate ? lockers : checks;
    for (Touch row : rowsOf(action)) {
      List<Action> running = own.get(row);
      if (running != null && running.remove(action) && running.isEmpty()) {
        own.remove(row);
      }
    }
    return !found.isEmpty() && found.remove(action);
  }

  /** Those that it locked FOR UPDATE, or else checked, as far as its result shows. */
  private static List<Touch> rowsOf(Action action) {
    Effects effects = action.footprint.effects;
    if (action.failed() || action.loose) {
      return List.of();
    }
    if (effects.locking.forUpdate) {
      List<Touch> rows = keyRows(action.needs);
      return action.claims.isEmpty() && rows.size() <= action.call.outcome.rowCount()
          ? rows
          : List.of();
    }
    if (action.verb == Verb.SESSION && effects.setsConstraints() && !action.needs.isEmpty()) {
      return keyRows(earlier(action).stream().flatMap(it -> it.locks().stream()).toList());
    }
    return action.verb == Verb.DATA && !effects.writing.indirect && effects.command.is(0, "insert")
        ? keyRows(action.locks())
        : List.of();
  }

  private static List<Touch> keyRows(List<Touch> touches) {
    var rows = new ArrayList<Touch>(0);
    for (Touch touch : touches) {
      if (touch.isRow() && touch.table().endsWith(Table.KEY_CHECKS)) {
        rows.add(touch.asRead());
      }
    }
    return rows;
  }

  private static boolean checksAtOnce(Action check) {
    Effects effects = check.footprint.effects;
    return !effects.defers()
        || earlier(check).stream()
            .map(it -> it.footprint.effects)
            .anyMatch(it -> it.setsConstraints() && it.command.has("immediate"));
  }

  /** Whether nothing that frees a running statement's locks was sent by then. */
  private static boolean holdsPast(Action action, long time) {
    List<Action> all = action.transaction.actions;
    int next = action.transaction.stamping.started;
    int savepoints = 0;
    for (Action later : all.subList(next, Math.min(all.size(), next + REACH))) {
      if (later.call.start > time) {
        return true;
      }
      if (savepoints <= 0 && (later.failed() || later.verb == Verb.ROLLBACK_TO)) {
        return false;
      }
      savepoints += later.verb == Verb.SAVEPOINT ? 1 : later.verb == Verb.RELEASE ? -1 : 0;
    }
    return next + REACH >= all.size() && action.transaction.closing > time;
  }

  private static List<Action> earlier(Action running) {
    int own = running.transaction.stamping.started - 1;
    return running.transaction.actions.subList(Math.max(0, own - REACH), own);
  }
}
