package reprise.postgres.order.output;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Reloadable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.ActualFootprint;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Group prefetching. Other cores have made the statements that a serial stage takes, so it would
 * wait for one cache miss after another. Reading a group's objects level by level lets the misses
 * overlap. It changes no result. See journal/stop-by-shapes.md.
 */
public final class GroupPrefetch implements Reloadable {
  private static final int GROUP = 96;
  private static final int TOUCHES = 16;

  private static final Snapshot NO_SNAPSHOT = new Snapshot(0, new long[0], 0);

  private transient Action[] actions = new Action[GROUP];

  private final boolean touches;

  /** Keeps the compiler from dropping the reads. */
  long sum;

  /** {@code touches} is whether the stage needs what the statements touch. */
  public GroupPrefetch(boolean touches) {
    this.touches = touches;
  }

  @Override
  public void reloaded() {
    actions = new Action[GROUP];
  }

  /** {@code subject} gives the statement that an item is the first to use. */
  <T> void forEach(List<T> items, Function<T, @Nullable Action> subject, Consumer<T> stage) {
    for (int from = 0; from < items.size(); from += GROUP) {
      int to = Math.min(from + GROUP, items.size());
      for (int i = from; i < to; i++) {
        sum += items.get(i).getClass() == Object.class ? 1 : 0;
      }
      int count = 0;
      for (int i = from; i < to; i++) {
        Action action = subject.apply(items.get(i));
        if (action != null) {
          actions[count++] = action;
        }
      }
      run(items.subList(from, to), count, stage);
    }
  }

  /** The same for items that each use several. */
  public <T> void forEachOfMany(List<T> items, Function<T, Action[]> subjects, Consumer<T> stage) {
    for (int from = 0; from < items.size(); from += GROUP / 4) {
      int to = Math.min(from + GROUP / 4, items.size());
      for (int i = from; i < to; i++) {
        sum += subjects.apply(items.get(i)).length;
      }
      int count = 0;
      for (int i = from; i < to; i++) {
        Action[] own = subjects.apply(items.get(i));
        int taken = Math.min(own.length, GROUP - count);
        System.arraycopy(own, 0, actions, count, taken);
        count += taken;
      }
      run(items.subList(from, to), count, stage);
    }
  }

  private <T> void run(List<T> group, int count, Consumer<T> stage) {
    sum += loadCalls(count) + (touches ? loadTouches(count) : 0);
    for (int i = 0; i < group.size(); i++) {
      stage.accept(group.get(i));
    }
  }

  private long loadCalls(int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += actions[i].latestEnd + actions[i].savepoint.length();
    }
    for (int i = 0; i < count; i++) {
      Action action = actions[i];
      read += action.call.start + action.call.loggedTo + action.transaction.xid;
      read += action.footprint.reads.size() + action.call.warnings.size();
      read += action.transaction.deferred.size();
    }
    for (int i = 0; i < count; i++) {
      Exchange call = actions[i].call;
      read += call.outcome.sqlState().length() + call.flags.size() + call.rowOrder.length;
      read += call.statement.parameterTypes().size();
      read += Objects.requireNonNullElse(call.before, NO_SNAPSHOT).xmax();
      read += Objects.requireNonNullElse(call.after, NO_SNAPSHOT).xmax();
      read += Objects.requireNonNullElse(actions[i].transaction.end, call).end;
    }
    return read;
  }

  private long loadTouches(int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      Footprint footprint = actions[i].footprint;
      read += actions[i].stamping.begunAt + actions[i].transaction.stamping.number;
      read += footprint.releases.size() + footprint.uses.size() + footprint.changes.size();
      read += footprint.values.unknown.size() + actions[i].transaction.actions.size();
      read +=
          footprint.doubts.size() + footprint.needs.size() + actions[i].transaction.changes.size();
    }
    for (int i = 0; i < count; i++) {
      Action action = actions[i];
      ActualFootprint actual = action.footprint.actual;
      read += actual.reads.size() + actual.exposed.size() + actual.beyondKeys.size();
      read += action.needs.size() + action.transaction.heldAtEnd.size();
      read += action.footprint.values.given.size() + action.footprint.recomputed.size();
    }
    for (int i = 0; i < count; i++) {
      List<Cells> uses = actions[i].footprint.uses;
      read += actions[i].transaction.actions.getFirst().latestEnd;
      read += uses.isEmpty() ? 0 : uses.getFirst().rows().low();
    }
    for (int i = 0; i < count; i++) {
      Footprint footprint = actions[i].footprint;
      List<Touch> locks = actions[i].locks();
      for (int j = 0; j < Math.min(locks.size(), TOUCHES); j++) {
        read += locks.get(j).low();
      }
      for (int j = 0; j < Math.min(footprint.releases.size(), TOUCHES); j++) {
        read += footprint.releases.get(j).low();
      }
      for (int j = 0; j < Math.min(footprint.changes.size(), TOUCHES); j++) {
        read += footprint.changes.get(j).rows().low();
      }
    }
    return read;
  }
}
