package reprise.replay.gate;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;

/**
 * The position of a gate's earliest unfinished step, over all its loops. It is worked out only when
 * it is asked for, so it costs a step nothing.
 */
final class Frontier {
  private final AtomicReferenceArray<@Nullable Part> parts;

  private static final class Part {
    final Env loop;
    final LongSupplier earliest;
    final AtomicBoolean asked = new AtomicBoolean();
    volatile long known;

    Part(Env loop, LongSupplier earliest) {
      this.loop = loop;
      this.earliest = earliest;
    }

    long ask() {
      if (!asked.getAndSet(true)) {
        loop.execute(
            () -> {
              asked.set(false);
              known = earliest.getAsLong();
            });
      }
      return known;
    }
  }

  Frontier(int loops) {
    parts = new AtomicReferenceArray<>(loops);
  }

  /** {@code earliest} is called on that loop. */
  void add(int number, Env loop, LongSupplier earliest) {
    parts.set(number, new Part(loop, earliest));
  }

  /** No earlier step is unfinished. Any thread may ask, and gets a fresher answer the next time. */
  long position() {
    long position = Long.MAX_VALUE;
    for (int i = 0; i < parts.length(); i++) {
      Part part = parts.get(i);
      position = Math.min(position, part == null ? 0 : part.ask());
    }
    return position;
  }
}
