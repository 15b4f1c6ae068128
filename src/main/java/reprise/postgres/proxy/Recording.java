package reprise.postgres.proxy;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hints;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** One gateway's part in one capture: its raw stream, and what its sessions' taps share. */
final class Recording {
  private static final Duration HORIZON_STEP = Duration.ofMillis(100);
  private static final Duration LAST_REPLIES = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(5);

  final Env env;
  final String folder;
  final ServerClock clock;
  final Hints hints;
  final Shapes shapes;
  private final StreamWriter stream;
  private final Set<Tap> taps = new LinkedHashSet<>();
  private long records;
  private long horizon;
  private long horizonNanos;
  private boolean closed;
  private @Nullable CompletableFuture<Done> sealed;

  Recording(Env env, Control.Start start, StreamWriter stream) {
    this.env = env;
    this.stream = stream;
    folder = start.folder();
    hints = start.hints();
    shapes = new Shapes(hints);
    horizon = start.clock();
    horizonNanos = env.nanoTime();
    clock = new ServerClock(start.clock(), horizonNanos);
  }

  /** No later than the server's clock reads now. */
  long now() {
    return clock.at(env.nanoTime());
  }

  void join(Tap tap) {
    taps.add(tap);
  }

  void leave(Tap tap) {
    taps.remove(tap);
  }

  void append(Exchange exchange) {
    if (closed) {
      return;
    }
    if (env.nanoTime() - horizonNanos > HORIZON_STEP.toNanos()) {
      horizonNanos = env.nanoTime();
      horizon = Math.min(now(), exchange.start);
      taps.forEach(tap -> horizon = Math.min(horizon, tap.busySince()));
    }
    exchange.horizon = horizon;
    stream.append(exchange.toRequest(++records));
  }

  void gap(String cause) {
    if (!closed) {
      stream.markGap(cause);
    }
  }

  /** Takes no more records. What was written is deleted with its capture. */
  void discard() {
    closed = true;
  }

  /** Waits a little for the replies that are on their way, and seals the stream. */
  CompletableFuture<Done> seal() {
    if (sealed == null) {
      long deadline = env.nanoTime() + LAST_REPLIES.toNanos();
      sealed =
          Futures.repeat(
                  () ->
                      Futures.sleep(env, POLL)
                          .thenApply(_ -> !taps.isEmpty() && env.nanoTime() - deadline < 0))
              .thenCompose(
                  _ -> {
                    closed = true;
                    return stream.seal();
                  });
    }
    return sealed;
  }
}
