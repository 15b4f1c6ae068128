package reprise.postgres.order.stamp;

import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * The stamping thread's entrance, and the root of all its state. It holds an {@link Event} back
 * behind its session's {@link PendingFailures}, and otherwise gives it to the {@link Stamper}.
 */
public final class Dispatcher {
  public final Connections connections;
  public final LineFences fences;
  private final StepOutput output;
  private final Stamper stamper;
  private final PendingFailures failures;
  private final Departures departures;

  public Dispatcher(Stamper stamper, Connections connections, StepOutput output) {
    this.output = output;
    fences = new LineFences(output);
    this.stamper = stamper;
    this.connections = connections;
    failures = new PendingFailures(stamper, this);
    departures = new Departures(failures);
  }

  public void take(Event event) {
    switch (event) {
      case Event.Observe(Snapshot snapshot) -> stamper.observe(snapshot);
      case Event.Seam(long clock) -> fences.pass(clock);
      case Event.Mark(long clock) -> output.mark(clock);
      case Event.Begin(Action action, boolean mayWait) -> {
        if (action.call.before != null) {
          failures.atSnapshot(action.transaction.client);
        }
        failures.then(action.transaction.client, mayWait, event);
      }
      case Event.End(Action read, _) when read.isPassive -> stamper.passed(read);
      case Event.End(Action action, boolean mayWait) -> {
        departures.before(action);
        failures.then(action.transaction.client, mayWait, event);
      }
      case Event.Close(var transaction, boolean mayWait) ->
          failures.then(transaction.client, mayWait, event);
      case Event.MaySee(var reads) -> stamper.endCommitsOf(reads);
      case Event.MayOpen(Action first) -> stamper.keepSnapshot(first);
      case Event.Postpone(Action write) -> stamper.postpone(write);
      case Event.RunAndCommit(Action write) -> {
        departures.before(write);
        failures.then(write.transaction.client, false, event);
      }
      case Event.Fail(Action failure) -> {
        departures.before(failure);
        failures.add(failure);
      }
      case Event.Expire(Action failure) -> failures.expire(failure);
      case Event.Prepare(var client, _) -> failures.then(client, true, event);
      case Event.Apply(var transaction, var steps) -> {
        if (!connections.has(transaction.client)) {
          connect(transaction.client, transaction.closing);
        }
        stamper.apply(transaction, steps);
      }
      case Event.Connect(var client, long time) -> connect(client, time);
      case Event.MayHaveLeft(var client) -> departures.mayHaveLeft(client);
      case Event.Disconnect disconnect -> departures.hasLeft(disconnect);
    }
  }

  /** No transaction that is still open began earlier. */
  public long oldestOpen() {
    return stamper.oldestOpen();
  }

  /** Ends the order at the capture's last snapshot. What was open then is rolled back. */
  public void finish(long time) {
    failures.endAll();
    stamper.finish(time);
    connections.all().forEach(client -> disconnect(client, time));
  }

  /** Runs an event that no failure of its session holds back. */
  void run(Event event) {
    switch (event) {
      case Event.Begin(Action read, _) when read.isPassive -> stamper.beginPassive(read);
      case Event.Begin(Action action, _) -> {
        stamper.begin(action);
        if (action.isInstant()) {
          stamper.end(action);
        }
      }
      case Event.End(Action action, _) -> stamper.end(action);
      case Event.Close(var transaction, _) -> stamper.close(transaction);
      case Event.RunAndCommit(Action write) -> stamper.runAndCommit(write);
      case Event.Prepare(var client, Exchange record) -> stamper.prepare(client, record);
      case Event.Disconnect(var client, long time) -> disconnect(client, time);
      default -> throw new IllegalArgumentException("no failure holds back " + event);
    }
  }

  private void connect(CapturedSession client, long time) {
    if (!connections.hasFree()) {
      failures.freeConnection();
    }
    stamper.connect(connections.connect(client, time));
  }

  private void disconnect(CapturedSession client, long time) {
    stamper.disconnect(connections.disconnect(client, time));
  }
}
