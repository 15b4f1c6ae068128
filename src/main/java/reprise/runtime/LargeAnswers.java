package reprise.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes calls wait while a server's answers fill their share of its heap. An answer counts from the
 * start of its work until its caller has read it.
 */
final class LargeAnswers {
  private static final int CALLERS_TO_FILL = 16;

  /** A caller with no other answer under way never waits for one of this size. */
  private static final long SMALL_BYTES = 256 << 10;

  /** A caller that reads nothing for so long holds back only itself. */
  private static final Duration PAUSED = Duration.ofSeconds(3);

  private record Call(long bytes, Supplier<CompletableFuture<?>> answer) {}

  private final Env env;
  private final SequencedSet<Queue> waiting = new LinkedHashSet<>();
  private long held;
  private boolean starting;

  LargeAnswers(Env env) {
    this.env = env;
  }

  /** One connection's calls, which start in their order. */
  final class Queue {
    private final Link link;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private long working;
    private long unread;
    private Env.Timer patience = () -> {};

    Queue(Link link) {
      this.link = link;
    }

    /** {@code answer} completes once it has sent about that many bytes. */
    void add(long bytes, Supplier<CompletableFuture<?>> answer) {
      calls.add(new Call(bytes, answer));
      waiting.add(this);
      startAll();
    }

    /** Its link has room again, or has waited too long for that. */
    void drained() {
      patience.cancel();
      held -= unread;
      unread = 0;
      startAll();
    }

    void closed() {
      calls.clear();
      waiting.remove(this);
      drained();
    }

    private boolean mayStart() {
      long limit = HeapShare.ANSWERS.of(env);
      return !calls.isEmpty()
          && link.writable()
          && (working == 0
              ? held < limit || calls.element().bytes <= SMALL_BYTES
              : held < limit && working < limit / CALLERS_TO_FILL);
    }

    private void start() {
      Call call = calls.remove();
      waiting.remove(this);
      if (!calls.isEmpty()) {
        waiting.add(this);
      }
      CompletableFuture<?> answer = call.answer.get();
      working += call.bytes;
      held += call.bytes;
      answer.whenComplete((_, _) -> sent(call.bytes));
    }

    private void sent(long bytes) {
      working -= bytes;
      unread += bytes;
      if (link.writable()) {
        drained();
      } else {
        patience.cancel();
        patience = env.schedule(PAUSED, this::drained);
      }
    }
  }

  /** Callers take turns. */
  private void startAll() {
    if (starting) {
      return;
    }
    starting = true;
    try {
      for (boolean any = true; any && !waiting.isEmpty(); ) {
        any = false;
        for (Queue caller : List.copyOf(waiting)) {
          if (caller.mayStart()) {
            caller.start();
            any = true;
          }
        }
      }
    } finally {
      starting = false;
    }
  }
}
