package reprise.store.backend.record;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reprise.capture.BlockInfo;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.WriteSet;

/**
 * Hands what is recorded to a sink on another loop, in order and in batches. At the peak the loop
 * that serves clients is full, so all that it does for a capture is taken from production.
 */
public final class CrossLoopSink implements RequestSink {
  private static final Duration GATHERING = Duration.ofMillis(10);

  /** Seconds of a full gateway's work, for a loop that has a twentieth as much to do. */
  private static final int MOST_WAITING = 200_000;

  private static final String OVERFLOW = "requests were dropped because the gateway fell behind";

  private final Env env;
  private final Env writer;
  private final CompletableFuture<RequestSink> sink;
  private final AtomicInteger waiting = new AtomicInteger();
  private List<Consumer<RequestSink>> batch = new ArrayList<>();

  /** {@code open} is called on {@code writer}. */
  public CrossLoopSink(Env env, Env writer, Supplier<RequestSink> open) {
    this.env = env;
    this.writer = writer;
    sink = CompletableFuture.supplyAsync(open, writer);
  }

  @Override
  public void append(Request request) {
    add(it -> it.append(request));
  }

  @Override
  public void changed(long timestamp, WriteSet writes) {
    add(it -> it.changed(timestamp, writes));
  }

  @Override
  public void markGap(Instant since, Cause code, String cause) {
    handOver();
    writer.execute(() -> sink.join().markGap(since, code, cause));
  }

  @Override
  public CompletableFuture<List<BlockInfo>> flush(int known) {
    handOver();
    return Futures.back(
        env, Futures.done().thenComposeAsync(_ -> sink.join().flush(known), writer));
  }

  @Override
  public CompletableFuture<Done> seal() {
    handOver();
    return Futures.back(env, Futures.done().thenComposeAsync(_ -> sink.join().seal(), writer));
  }

  private void add(Consumer<RequestSink> call) {
    if (batch.isEmpty()) {
      env.schedule(GATHERING, this::handOver);
    }
    batch.add(call);
  }

  private void handOver() {
    List<Consumer<RequestSink>> calls = batch;
    if (calls.isEmpty()) {
      return;
    }
    batch = new ArrayList<>(calls.size());
    if (waiting.get() > MOST_WAITING) {
      markGap(Clock.of(env).instant().minus(GATHERING), Cause.OVERFLOW, OVERFLOW);
      return;
    }
    waiting.addAndGet(calls.size());
    writer.execute(
        () -> {
          calls.forEach(call -> call.accept(sink.join()));
          waiting.addAndGet(-calls.size());
        });
  }
}
