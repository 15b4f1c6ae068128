package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Manifest;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Has a gateway's code loaded and compiled before a paced run's clock starts, once in its life. It
 * borrows a new connection for queries of constants, and leaves nothing behind on it.
 */
public final class WarmUp {
  /** From this many requests a second, each loop warms up, for long enough to be optimised. */
  static final long BUSY_RATE = 10_000;

  private static final int EXECUTIONS = 1000;
  private static final int THOROUGH_ROUNDS = 5;
  private static final int INT4 = 23;

  private final Env env;
  private final AtomicBoolean done;
  private final @Nullable AtomicBoolean heapTouched;
  private boolean asked;

  /**
   * @param done shared by the loops of which only one need warm up
   * @param heapTouched the gateway's, or null below the {@link #BUSY_RATE}
   */
  WarmUp(Env env, AtomicBoolean done, @Nullable AtomicBoolean heapTouched) {
    this.env = env;
    this.done = done;
    this.heapTouched = heapTouched;
  }

  /** The mean number of requests a second at that speed. */
  public static long rateOf(Manifest capture, double speed) {
    CaptureSource.Closing closing = capture.closing();
    long micros = closing == null ? 0 : closing.wallMicros() - capture.opening().wallMicros();
    return micros <= 0 ? 0 : (long) (1e6 * speed * capture.requests() / micros);
  }

  void ask() {
    asked = true;
  }

  CompletableFuture<Done> runIfDue(ReplaySession session, ReplayConnection link) {
    if (!asked || done.getAndSet(true)) {
      return Futures.done();
    }
    RoundTrip.Owner login = link.owner;
    var on = new Borrowed(session, login.position());
    List<Call> rounds =
        Collections.nCopies(heapTouched == null ? 1 : THOROUGH_ROUNDS, queries()).stream()
            .flatMap(List::stream)
            .toList();
    // A notice would be taken for a difference from production.
    return on.own("BEGIN", "SET LOCAL client_min_messages = error")
        .thenCompose(_ -> Futures.forEach(rounds, 1, on::repeat))
        .thenCompose(_ -> on.own("ROLLBACK", "DEALLOCATE ALL"))
        .thenCompose(_ -> touchHeap())
        .whenComplete((_, _) -> link.owner = login);
  }

  private CompletableFuture<Done> touchHeap() {
    return heapTouched == null || heapTouched.getAndSet(true)
        ? Futures.done()
        : env.offload(YoungGeneration::touch);
  }

  /** One in each protocol. */
  private static List<Call> queries() {
    var prepared = new Directions(Directions.Action.RUN);
    prepared.flags.add(Directions.Flag.PREPARED);
    prepared.inputs.now = 1;
    return List.of(
        query(true, List.of(), new Directions(Directions.Action.RUN)),
        query(false, List.of(INT4), prepared));
  }

  private static Call query(boolean inline, List<Integer> types, Directions directions) {
    String text = "SELECT $1 /* reprise warms up */";
    return new Call(
        new Statement(text, inline, types, List.of(), List.of(), List.of(INT4)),
        List.of("1".getBytes(US_ASCII)),
        directions.encode());
  }

  private record Borrowed(ReplaySession session, long position) {
    CompletableFuture<Done> own(String... statements) {
      byte[] plainly = new Directions(Directions.Action.RUN).encode();
      return Futures.forEach(
          List.of(statements),
          1,
          text -> once(new Call(Statement.plain(text), List.of(), plainly)));
    }

    /** The first answer stands for production's. */
    CompletableFuture<Done> repeat(Call call) {
      return once(call)
          .thenCompose(
              first ->
                  Futures.forEach(
                      Collections.nCopies(first.failed() ? 0 : EXECUTIONS, work(call, first)),
                      1,
                      work -> session.execute(position, work)));
    }

    private CompletableFuture<Outcome> once(Call call) {
      return session.runUnjudged(position, work(call, Exchange.NOTHING));
    }

    private static Step.Work work(Call call, Outcome expected) {
      return Step.Work.auxiliary(call, expected);
    }
  }
}
