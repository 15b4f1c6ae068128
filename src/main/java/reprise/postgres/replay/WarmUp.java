package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.raw.Exchange;
import reprise.runtime.Futures;

/**
 * Has a gateway's code loaded and compiled before a paced run's clock starts, once in its life. It
 * borrows a new connection for queries of constants, and leaves nothing behind on it.
 */
final class WarmUp {
  private static final int EXECUTIONS = 1000;
  private static final int INT4 = 23;

  private final AtomicBoolean done;
  private boolean asked;

  /** {@code done} is shared by all of the gateway's loops. */
  WarmUp(AtomicBoolean done) {
    this.done = done;
  }

  void ask() {
    asked = true;
  }

  CompletableFuture<Done> runIfDue(ReplaySession session, Connection link) {
    if (!asked || done.getAndSet(true)) {
      return Futures.done();
    }
    Batch.Owner login = link.owner;
    var on = new Borrowed(session, login.position());
    // A notice would be taken for a difference from production.
    return on.own("BEGIN", "SET LOCAL client_min_messages = error")
        .thenCompose(_ -> Futures.forEach(queries(), 1, on::repeat))
        .thenCompose(_ -> on.own("ROLLBACK", "DEALLOCATE ALL"))
        .whenComplete((_, _) -> link.owner = login);
  }

  /** One in each protocol. */
  private static List<Call> queries() {
    var prepared = new Directions(Directions.Action.RUN);
    prepared.flags.add(Directions.Flag.PREPARED);
    prepared.now = 1;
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
      return new Step.Work(
          Request.Kind.AUXILIARY, false, false, false, 0, call, expected, Request.Check.EXACT);
    }
  }
}
