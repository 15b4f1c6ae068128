package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import reprise.runtime.Env;

/** Who waits for which session, on one loop. */
final class Waiters {
  private final Env env;
  private final int loop;
  private final SessionProgress progress;
  private final Long2ObjectOpenHashMap<Group> waiting = new Long2ObjectOpenHashMap<>();
  private final Queue<News> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean readDue = new AtomicBoolean();

  /** Told when what it waited for has finished. It must not call back at once. */
  interface Waiter {
    long awaitedRank();

    /** That happened at {@code nanos}, as far as is known. */
    void wake(long nanos);
  }

  private record News(long session, long rank, long nanos) {}

  private static final class Group {
    final List<Waiter> all = new ArrayList<>(2);
    long lowest = Long.MAX_VALUE;
  }

  Waiters(Env env, int loop, SessionProgress progress) {
    this.env = env;
    this.loop = loop;
    this.progress = progress;
    progress.listen(loop, this::post);
  }

  void await(long session, Waiter waiter) {
    Group group = waiting.computeIfAbsent(session, _ -> new Group());
    group.all.add(waiter);
    if (waiter.awaitedRank() < group.lowest) {
      group.lowest = waiter.awaitedRank();
      subscribe(session, group);
    }
  }

  long[] awaitedSessions() {
    return waiting.keySet().toLongArray();
  }

  /** Wakes those whose news has come. It happens by itself, but a busy loop need not wait. */
  void readNews() {
    for (News news; (news = inbox.poll()) != null; ) {
      wake(news.session, news.rank, news.nanos);
    }
  }

  private void subscribe(long session, Group group) {
    progress.await(loop, session, group.lowest);
    long rank = progress.of(session);
    if (rank >= group.lowest) {
      wake(session, rank, env.nanoTime());
    }
  }

  private void post(long session, long rank, long nanos) {
    inbox.add(new News(session, rank, nanos));
    if (!readDue.get() && !readDue.getAndSet(true)) {
      env.execute(
          () -> {
            readDue.set(false);
            readNews();
          });
    }
  }

  private void wake(long session, long rank, long nanos) {
    Group group = waiting.get(session);
    if (group == null) {
      return;
    }
    int kept = 0;
    group.lowest = Long.MAX_VALUE;
    for (int i = 0; i < group.all.size(); i++) {
      Waiter waiter = group.all.get(i);
      if (waiter.awaitedRank() <= rank) {
        waiter.wake(nanos);
      } else {
        group.all.set(kept++, waiter);
        group.lowest = Math.min(group.lowest, waiter.awaitedRank());
      }
    }
    if (kept == 0) {
      waiting.remove(session);
    } else {
      group.all.subList(kept, group.all.size()).clear();
      subscribe(session, group);
    }
  }
}
