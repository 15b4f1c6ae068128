package reprise.postgres.ordering;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.postgres.objects.Footprint;
import reprise.postgres.raw.Exchange;

/**
 * Group prefetching. Other cores have made the statements that a serial stage takes, so it would
 * wait for one cache miss after another. Reading a group's objects level by level lets the misses
 * overlap. It changes no result. See journal/stop-by-shapes.md.
 */
final class Prefetch {
  private static final int GROUP = 96;
  private static final int TOUCHES = 16;

  private final Action[] actions = new Action[GROUP];

  private final boolean touches;

  /** Keeps the compiler from dropping the reads. */
  long sum;

  /** {@code touches} is whether the stage needs what the statements touch. */
  Prefetch(boolean touches) {
    this.touches = touches;
  }

  /** {@code subject} gives the statement that an item is the first to use. */
  <T> void forEach(List<T> items, Function<T, @Nullable Action> subject, Consumer<T> stage) {
    for (int from = 0; from < items.size(); from += GROUP) {
      int to = Math.min(from + GROUP, items.size());
      int count = 0;
      for (int i = from; i < to; i++) {
        Action action = subject.apply(items.get(i));
        if (action != null) {
          actions[count++] = action;
        }
      }
      sum += loadCalls(count) + (touches ? loadTouches(count) : 0);
      for (int i = from; i < to; i++) {
        stage.accept(items.get(i));
      }
    }
  }

  private long loadCalls(int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += actions[i].begunAt;
    }
    for (int i = 0; i < count; i++) {
      Action action = actions[i];
      read += action.call.start + action.call.loggedTo + action.transaction.xid;
      read += action.footprint.reads.size();
    }
    for (int i = 0; i < count; i++) {
      Exchange call = actions[i].call;
      read += call.outcome.sqlState().length() + call.flags.size() + call.rowOrder.length;
      read += call.statement.parameterTypes().size();
      read += call.before == null ? 0 : call.before.xmax();
    }
    return read;
  }

  private long loadTouches(int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      Footprint footprint = actions[i].footprint;
      read += footprint.releases.size() + footprint.uses.size() + footprint.changes.size();
      read += footprint.values.unknown.size() + actions[i].transaction.actions.size();
      read +=
          footprint.doubts.size() + footprint.needs.size() + actions[i].transaction.changes.size();
    }
    for (int i = 0; i < count; i++) {
      List<Footprint.Cells> uses = actions[i].footprint.uses;
      read += actions[i].transaction.actions.getFirst().begunAt;
      read += uses.isEmpty() ? 0 : uses.getFirst().rows().low();
    }
    for (int i = 0; i < count; i++) {
      Footprint footprint = actions[i].footprint;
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
