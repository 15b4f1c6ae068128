package reprise.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.plan.format.Step;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Simulation;

/**
 * A test database that fails the test when a request starts before one that it conflicts with has
 * finished or taken its snapshot, or runs twice in one attempt. It answers some requests wrongly on
 * purpose.
 */
final class StrictDatabase implements TestDatabase {
  /** The simulated time at which each request last started, by ID. */
  final Map<Long, Duration> starts = new TreeMap<>();

  private final Simulation sim;
  private final List<Request> history;
  private final boolean canRepeat;
  private final BitSet finished = new BitSet();
  private final BitSet snapshots = new BitSet();
  private final BitSet startedInAttempt = new BitSet();

  /** How often a commit started while a read of its row had only taken its snapshot. */
  int overtakes;

  int attempt;
  boolean joined;
  long forgottenBelow;
  private boolean overwritten;
  boolean overwriteAtFinish;

  /** Once set, it gives no more wrong answers. */
  boolean mended;

  /** Whether it turns a new run away. */
  boolean unfit;

  /** If positive, the first request is a login that takes this long. */
  Duration login = Duration.ZERO;

  /** Whether it seems out of reach until that has ended. */
  boolean busyWithLogin;

  /** The highest ID that a capture which records has published, and that it has been told of. */
  LongSupplier published = () -> Long.MAX_VALUE;

  private long admitted;
  Optional<String> startOver = Optional.empty();

  long foreignWrites;
  CompletableFuture<Done> durable = Futures.done();
  CompletableFuture<Done> reachable = Futures.done();

  StrictDatabase(Simulation sim, List<Request> history, boolean canRepeat) {
    this.sim = sim;
    this.history = history;
    this.canRepeat = canRepeat;
  }

  static boolean answersWrongly(long id) {
    return id % 97 == 0;
  }

  static boolean leavesUndecided(long id) {
    return id % 89 == 0 && !answersWrongly(id);
  }

  /** As when someone else restores it: the run's work is gone. */
  void overwrite() {
    overwritten = true;
    attempt++;
    forgottenBelow = 0;
    starts.clear();
    finished.clear();
    snapshots.clear();
  }

  ReplayBackend backend(Env env) {
    return (name, _, _) -> {
      joined = true;
      return new ReplayBackend.Sessions() {
        @Override
        public ReplayBackend.Session open(long session) {
          return new Session(env, Integer.parseInt(name));
        }

        @Override
        public boolean isLogin(Step.Work work) {
          return login.isPositive() && work.startMicros() == history.getFirst().startMicros();
        }

        @Override
        public List<String> outOfReach() {
          return reachable.isDone() && (!busyWithLogin || finished.get(1))
              ? List.of()
              : List.of("the database");
        }

        @Override
        public void close() {}
      };
    };
  }

  private final class Session implements ReplayBackend.Session {
    private final Env env;
    private final int itsAttempt;
    private boolean inTransaction;

    Session(Env env, int itsAttempt) {
      this.env = env;
      this.itsAttempt = itsAttempt;
    }

    @Override
    public CompletableFuture<Outcome> execute(long id, Step.Work work) {
      if (itsAttempt != attempt) {
        return failedFuture(Failure.refused("the attempt is over"));
      }
      assertThat(work.opens()).as("request %d opens a transaction", id).isNotEqualTo(inTransaction);
      inTransaction = !work.closes();
      checkStart((int) id);
      return (id == 1 && login.isPositive() ? Futures.sleep(env, login) : reachable)
          .thenCompose(_ -> Futures.sleep(env, Duration.ofNanos(sim.random().nextInt(8_000_000))))
          .thenApply(
              _ -> {
                finished.set((int) id);
                Outcome outcome = RandomHistory.outcome(answersWrongly(id) && !mended ? -id : id);
                return leavesUndecided(id) ? outcome.undecided() : outcome;
              });
    }

    @Override
    public CompletableFuture<Outcome> execute(long id, Step.Work read, Runnable onSnapshot) {
      CompletableFuture<Outcome> outcome = execute(id, read);
      env.schedule(
          Duration.ofNanos(sim.random().nextInt(4_000_000)),
          () -> {
            if (!outcome.isDone()) {
              snapshots.set((int) id);
              onSnapshot.run();
            }
          });
      return outcome;
    }

    /** The request starts later, in its turn. But from now on nothing could hold it back. */
    @Override
    public boolean sendAhead(long id, Step.Work work) {
      checkPredecessors((int) id, false);
      return sim.random().nextInt(4) > 0;
    }

    @Override
    public void close() {}
  }

  private void checkStart(int id) {
    assertThat(startedInAttempt.get(id)).as("request %d ran twice", id).isFalse();
    assertThat((long) id)
        .as("a forgotten request was repeated")
        .isGreaterThanOrEqualTo(forgottenBelow);
    assertThat((long) id).as("a request that was not admitted").isLessThanOrEqualTo(admitted);
    startedInAttempt.set(id);
    starts.put((long) id, sim.elapsed());
    checkPredecessors(id, true);
  }

  private void checkPredecessors(int id, boolean ownToo) {
    Request request = history.get(id - 1);
    for (int earlier = finished.nextClearBit(1);
        earlier < id;
        earlier = finished.nextClearBit(earlier + 1)) {
      Request other = history.get(earlier - 1);
      if (other.session() == request.session()
          ? ownToo
          : other.touches().stream()
              .anyMatch(touch -> request.touches().stream().anyMatch(touch::conflictsWith))) {
        if (other.session() == request.session() || !snapshots.get(earlier)) {
          throw new AssertionError(
              "request " + id + " started before " + earlier + " had finished");
        }
        overtakes++;
      }
    }
  }

  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    return stillWanted
        .get()
        .thenApply(
            done -> {
              assertThat(starts).as("requests that ran before a restore").isEmpty();
              return done;
            });
  }

  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return unfit ? failedFuture(Failure.refused("it is not the base")) : Futures.done();
  }

  @Override
  public CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next) {
    if (!next.isFirst() && !canRepeat) {
      return failedFuture(Failure.failed("its sessions are lost"));
    }
    if (!next.isFirst() && overwritten) {
      return failedFuture(Failure.refused("it has been restored since"));
    }
    overwritten = false;
    admitted = capture.closing() == null ? admitted : Long.MAX_VALUE;
    startedInAttempt.clear();
    return completedFuture(String.valueOf(++attempt));
  }

  @Override
  public CompletableFuture<Optional<String>> admit(
      Manifest capture, String name, List<String> gateways) {
    admitted =
        Math.max(admitted, capture.closing() == null ? published.getAsLong() : Long.MAX_VALUE);
    return completedFuture(startOver);
  }

  @Override
  public Slicer slicer() {
    throw new UnsupportedOperationException("it has no rows to cut");
  }

  @Override
  public boolean canRepeat() {
    return canRepeat;
  }

  @Override
  public CompletableFuture<Long> forgetBelow(String name, long position) {
    if (Integer.parseInt(name) != attempt) {
      return failedFuture(Failure.refused("the attempt is over"));
    }
    forgottenBelow = Math.max(forgottenBelow, position);
    return durable.thenApply(_ -> 0L);
  }

  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String name) {
    if (overwriteAtFinish) {
      overwriteAtFinish = false;
      overwrite();
    }
    if (overwritten) {
      return failedFuture(Failure.refused("it has been restored since"));
    }
    assertThat(capture.closing()).isNotNull();
    assertThat(finished.cardinality()).isEqualTo(history.size());
    return completedFuture(new FinalState(TableDigests.NONE, foreignWrites));
  }
}
