package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.store.kv.CommitResult;
import reprise.store.kv.LastWrite;
import reprise.store.kv.ReadChecks;
import reprise.store.kv.ReplayAllowance;
import reprise.store.kv.ReplayStorage;
import reprise.store.kv.Row;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/**
 * A test's hold on a replay loop in the sequencer's process. Calls run on that loop, and so wait
 * while it is paused. They fail once the process has ended, as its gate's sessions would.
 */
final class ReplayLoop implements ReplayStorage {
  private final SimStore store;
  private final long attempt;
  private Machine machine;
  private Env env;
  private LocalStore local;

  /** Joins on the node that holds the attempt, if one still does. */
  ReplayLoop(SimStore store, long attempt) {
    this.store = store;
    this.attempt = attempt;
    for (Machine voter : store.voters) {
      if (voter.isReady()) {
        try {
          local = store.node(voter).join(attempt, voter.env(), false);
          machine = voter;
          env = voter.env();
        } catch (Failure _) {
          // It is not this one.
        }
      }
    }
  }

  private boolean isAlive() {
    return machine != null && machine.isUp() && machine.env().equals(env);
  }

  private <T> CompletableFuture<T> call(Function<LocalStore, CompletableFuture<T>> work) {
    if (!isAlive()) {
      return failedFuture(LocalAttempt.isOver(attempt));
    }
    CompletableFuture<T> answer = Futures.done().thenComposeAsync(_ -> work.apply(local), env);
    watch(answer);
    return answer;
  }

  private void watch(CompletableFuture<?> answer) {
    if (!isAlive()) {
      answer.completeExceptionally(LocalAttempt.isOver(attempt));
    } else if (!answer.isDone()) {
      store.sim.after(Duration.ofMillis(50), () -> watch(answer));
    }
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot(Ticket ticket) {
    return call(it -> it.snapshot(ticket));
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    return call(LocalStore::snapshot);
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    if (isAlive()) {
      env.execute(() -> local.release(snapshot));
    }
  }

  @Override
  public CompletableFuture<CommitResult> commit(
      StoreSnapshot snapshot, WriteSet writes, Ticket ticket) {
    return call(it -> it.commit(snapshot, writes, ticket));
  }

  @Override
  public CompletableFuture<List<byte[]>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    var checks = new ReadChecks();
    return call(
        it ->
            it.get(snapshot.checkedIn(checks), table, keys)
                .thenCompose(values -> checked(checks).thenApply(_ -> values)));
  }

  /** As in a gate, a read's result counts only once it is checked. */
  private static CompletableFuture<?> checked(ReadChecks checks) {
    CompletableFuture<Optional<String>> check = checks.take();
    return check == null ? Futures.done() : check.thenAccept(wrong -> assertThat(wrong).isEmpty());
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte[] to, int limit) {
    return call(it -> it.scan(snapshot, table, from, to, limit));
  }

  @Override
  public CompletableFuture<LastWrite> lastWrite(StoreSnapshot snapshot, String table, byte[] key) {
    return call(it -> it.lastWrite(snapshot, table, key));
  }

  @Override
  public CompletableFuture<ReplayAllowance> allowance(long ofAttempt, ReplayAllowance known) {
    return call(it -> it.allowance(ofAttempt, known));
  }

  @Override
  public void prefetch(String table, byte[] key) {
    env.execute(() -> local.prefetch(table, key));
  }

  @Override
  public void prefetchIntegers(String table, byte[] from, byte[] to) {
    env.execute(() -> local.prefetchIntegers(table, from, to));
  }

  void close() {
    if (isAlive()) {
      env.execute(local::close);
    }
  }
}
