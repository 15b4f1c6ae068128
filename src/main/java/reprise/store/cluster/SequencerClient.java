package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.store.cluster.SequencerCalls.Begin;
import reprise.store.cluster.SequencerCalls.Commit;
import reprise.store.cluster.SequencerCalls.Follow;
import reprise.store.cluster.SequencerCalls.Followed;
import reprise.store.cluster.SequencerCalls.Hold;
import reprise.store.kv.CommitResult;
import reprise.store.kv.OpenSnapshots;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/**
 * Calls whichever voter is the sequencer. It reports its oldest snapshot to all three a few times a
 * second. The one that accepts is the sequencer, so calls need no short timeout to find it. A
 * gateway reports even while idle, which tells the voters who could serve it.
 */
final class SequencerClient {
  private static final Duration ADMISSION_PAUSE = Duration.ofMillis(50);

  private static final Duration REPORT_PAUSE = Duration.ofMillis(100);
  private static final Duration SEARCH_PAUSE = Duration.ofMillis(10);

  /** After this long without a sequencer it searches for one, as long as an election may take. */
  private static final long SEARCH_FROM_NANOS = Duration.ofMillis(200).toNanos();

  private static final long SEARCH_TO_NANOS = Duration.ofMillis(1500).toNanos();
  private static final Duration LONGEST_RETRY_PAUSE = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SETTLE_PATIENCE = Duration.ofMinutes(10);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  private final Env env;
  private final String incarnation;
  private final List<RpcClient> voters;
  private final OpenSnapshots open = new OpenSnapshots();
  private final IntConsumer onReplaced;
  private final long id;
  private long lastRequest;
  private int sequencer;
  private boolean reporting;
  private boolean takesSnapshots;

  /** A confirmed timestamp: no snapshot that is asked for from now on will be older. */
  private long confirmed;

  private long seen;
  private long lastAccepted;

  /** What failed calls wait for: the next report that a voter accepts. */
  private @Nullable CompletableFuture<Done> found;

  /** {@code onReplaced} is told the number of a node that has lost its place as the sequencer. */
  SequencerClient(Env env, StoreLayout layout, String incarnation, IntConsumer onReplaced) {
    this.env = env;
    this.onReplaced = onReplaced;
    this.incarnation = incarnation;
    this.voters = layout.voters().stream().map(voter -> new RpcClient(env, voter)).toList();
    this.id = env.random().nextLong();
    this.lastRequest = env.random().nextLong();
    if (isGateway()) {
      env.execute(this::keepReporting);
    }
  }

  /** Tells the repeats of one request from all other requests. */
  long newRequest() {
    return ++lastRequest;
  }

  <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
    return Futures.retry(env, StoreClient.PATIENCE, this::found, () -> callOnce(method, request));
  }

  CompletableFuture<StoreSnapshot> snapshot() {
    return held(() -> call(SequencerCalls.SNAPSHOT, new Begin(id, incarnation)), it -> it);
  }

  /** A snapshot, with the commits since {@code applied} that have not been sent here before. */
  CompletableFuture<Followed> follow(long applied) {
    var follow = new Follow(new Begin(id, incarnation), applied);
    return held(() -> call(SequencerCalls.FOLLOW, follow), Followed::snapshot);
  }

  private <T> CompletableFuture<T> held(
      Supplier<CompletableFuture<T>> ask, Function<T, StoreSnapshot> snapshot) {
    takesSnapshots = true;
    long floor = confirmed;
    open.hold(floor);
    return ask.get()
        .whenComplete(
            (answer, error) -> {
              if (error == null) {
                open.hold(snapshot.apply(answer).timestamp());
              }
              open.release(floor);
            });
  }

  void release(StoreSnapshot snapshot) {
    open.release(snapshot.timestamp());
  }

  CompletableFuture<CommitResult> commit(long transaction, long snapshot, WriteSet writes) {
    var commit = new Commit(id, incarnation, transaction, snapshot, writes);
    Supplier<CompletableFuture<CommitResult>> send = () -> callOnce(SequencerCalls.COMMIT, commit);
    return untilAnswered(snapshot, send, send);
  }

  /** Each sending waits for room first, and then calls {@code admitted}. */
  CompletableFuture<CommitResult> commitLarge(
      LargeCommits.Ask ask, long snapshot, WriteSet writes, Runnable admitted) {
    var commit = new Commit(id, incarnation, ask.transaction(), snapshot, writes);
    Supplier<CompletableFuture<CommitResult>> send =
        () -> {
          admitted.run();
          return callOnce(SequencerCalls.COMMIT, commit);
        };
    Supplier<CompletableFuture<CommitResult>> repeat =
        () ->
            awaitAdmission(ask)
                .thenCompose(_ -> send.get())
                .exceptionallyCompose(error -> unlessCommitted(commit, error));
    return awaitAdmission(ask).thenCompose(_ -> untilAnswered(snapshot, send, repeat));
  }

  /** A repeat may find no room although an earlier sending has committed, or still could. */
  private CompletableFuture<CommitResult> unlessCommitted(Commit commit, Throwable error) {
    if (!Failure.is(Failure.Kind.BAD_INPUT, error)) {
      return failedFuture(error);
    }
    var settle = new SequencerCalls.Settle(incarnation, commit.snapshot(), commit.transaction());
    return callOnce(SequencerCalls.SETTLE, settle)
        .thenCompose(first -> first.committed() ? completedFuture(first) : failedFuture(error));
  }

  /** The sequencer knows a repeat for as long as the snapshot is held, so a lost reply is safe. */
  private CompletableFuture<CommitResult> untilAnswered(
      long snapshot,
      Supplier<CompletableFuture<CommitResult>> send,
      Supplier<CompletableFuture<CommitResult>> repeat) {
    int[] sends = {0};
    open.hold(snapshot);
    return Futures.retry(
            env, StoreClient.PATIENCE, this::found, () -> (++sends[0] == 1 ? send : repeat).get())
        .handle(
            (result, error) -> {
              open.release(snapshot);
              if (error == null) {
                seen = Math.max(seen, result.timestamp());
                return result;
              } else if (sends[0] > 1 && Failure.is(Failure.Kind.FAILED, error)) {
                throw Failure.unreachable("the store no longer knows whether this commit happened");
              }
              throw new CompletionException(Failure.unwrap(error));
            });
  }

  private CompletableFuture<Done> awaitAdmission(LargeCommits.Ask ask) {
    return Futures.repeat(
        () ->
            call(SequencerCalls.ADMIT, ask)
                .thenCompose(
                    admitted ->
                        admitted
                            ? completedFuture(false)
                            : Futures.sleep(env, ADMISSION_PAUSE).thenApply(_ -> true)));
  }

  /** A voter that misses this may only call a needless election, so nothing waits for answers. */
  void announceStall(long millis) {
    voters.forEach(voter -> voter.call(SequencerCalls.EXPECT_STALL, millis, REPORT_TIMEOUT));
  }

  CompletableFuture<CommitResult> settle(long transaction, long snapshot) {
    var settle = new SequencerCalls.Settle(incarnation, snapshot, transaction);
    return Futures.retry(
        env, SETTLE_PATIENCE, this::found, () -> callOnce(SequencerCalls.SETTLE, settle));
  }

  private <Q, R> CompletableFuture<R> callOnce(Method<Q, R> method, Q request) {
    keepReporting();
    return voters.get(sequencer).call(method, request, CALL_TIMEOUT);
  }

  private boolean isGateway() {
    return !incarnation.isEmpty();
  }

  private void keepReporting() {
    if (!reporting) {
      reporting = true;
      lastAccepted = env.nanoTime();
      for (int voter = 0; voter < voters.size(); voter++) {
        report(voter);
      }
    }
  }

  private void report(int voter) {
    long oldest = takesSnapshots ? open.oldest(confirmed) : Hold.NOTHING;
    var hold =
        new Hold(id, oldest, isGateway() && voters.get(voter).isInTouch(), isGateway() ? seen : 0);
    voters
        .get(voter)
        .call(SequencerCalls.HOLD, hold, REPORT_TIMEOUT)
        .whenComplete(
            (timestamp, error) -> {
              if (error == null && timestamp > 0) {
                turnTo(voter, timestamp);
              }
              long without = env.nanoTime() - lastAccepted;
              boolean searching =
                  error == null && without > SEARCH_FROM_NANOS && without < SEARCH_TO_NANOS;
              env.schedule(searching ? SEARCH_PAUSE : REPORT_PAUSE, () -> report(voter));
            });
  }

  /** Calls that wait on the last sequencer fail, and so are repeated on this one. */
  private void turnTo(int voter, long timestamp) {
    int last = sequencer;
    if (last != voter && confirmed > 0) {
      onReplaced.accept(last);
    }
    sequencer = voter;
    confirmed = timestamp;
    seen = Math.max(seen, timestamp);
    lastAccepted = env.nanoTime();
    if (last != voter) {
      voters.get(last).close();
    }
    if (found != null) {
      found.complete(Done.DONE);
    }
  }

  private CompletableFuture<Done> found() {
    if (found == null || found.isDone()) {
      found = Futures.sleep(env, LONGEST_RETRY_PAUSE);
    }
    return found;
  }
}
