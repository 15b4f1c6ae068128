package reprise.replay.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.plan.format.Step;
import reprise.plan.read.PlanRepair;
import reprise.replay.NextAttempt;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl;
import reprise.run.OpenDoubts;
import reprise.run.RunInfo;
import reprise.run.RunLog;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Progress;

/**
 * What one command works with while it drives a run.
 *
 * @param database for a slice, one that starts at its cut
 * @param end null in a whole replay
 * @param resumesAtCuts whether a lost attempt is followed by a {@link Resumption}
 * @param accepted the statements whose requests may be undecidable in a consistent run
 * @param requireReserved fails once another run has taken the test database
 * @param until the last request to replay
 * @param onFinalState hears what the database holds at the end
 * @param interrupted completes when the user asks the command to stop
 */
record Job(
    Env env,
    Cluster cluster,
    PlanRepair repair,
    TestDatabase database,
    @Nullable SliceEnd end,
    boolean resumesAtCuts,
    TestGateways gateways,
    Intake intake,
    RunInfo info,
    Set<StatementName> accepted,
    RunLog log,
    Supplier<CompletableFuture<Done>> requireReserved,
    long until,
    Consumer<TestDatabase.FinalState> onFinalState,
    CompletableFuture<Done> interrupted,
    Progress progress,
    SliceListener listener) {

  /** How long a run waits for a test database, a gateway or an agent before it stops. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  Manifest capture() {
    return intake.capture();
  }

  /** The capture's, unless an earlier run has settled them. */
  OpenDoubts doubts() {
    return intake.doubts();
  }

  /** About how many requests the run judges, of those admitted so far. */
  long requests() {
    Slice slice = info.slice();
    return slice != null
        ? slice.length()
        : intake.isWhole() ? capture().requests() : intake.horizon();
  }

  /** Whether it takes in its capture as that grows. A slice has all of its part from the start. */
  boolean follows() {
    return info.plan().growing() && info.slice() == null;
  }

  /** Whether a lost attempt is followed by one in a new database: from a cut, or in a new run. */
  boolean restoresAfterALoss() {
    return resumesAtCuts || (follows() && info.restore() && !database.canRepeat());
  }

  /** What the database should hold at the finish. */
  TableDigests finalDigests() {
    return end == null ? Objects.requireNonNull(capture().closing()).digests() : end.cut.digests();
  }

  /** The slice for which gates stand in for other transactions, unless the back end does so. */
  @Nullable Slice sliceOfGates() {
    return end != null && end.hasTail() ? info.slice() : null;
  }

  CompletableFuture<TestDatabase.FinalState> finish(String attempt) {
    return (end == null
            ? database.finish(capture(), info.run(), attempt)
            : database.slicer().finishSlice(capture(), info.run(), attempt, end.cut))
        .thenApply(
            state -> {
              onFinalState.accept(state);
              return state;
            });
  }

  /**
   * Fails once another command has taken the run or the test database. A successor takes them first
   * and looks second, so it sees whatever this command did before a check that passes.
   */
  CompletableFuture<Done> checkInCharge() {
    return log.checkCurrent().thenCompose(_ -> requireReserved.get());
  }

  NextAttempt firstAttempt() {
    return new NextAttempt(info.run(), info.fault(), "", 0, this::checkInCharge);
  }

  GateControl.Claim claim() {
    return new GateControl.Claim(info.run(), log.term(), cluster.seat());
  }

  /**
   * Those that have steps. Any lane of a growing plan may, and those that do already come first.
   */
  List<Integer> lanes() {
    List<Integer> known = info.plan().lanes();
    return info.plan().growing()
        ? Stream.concat(known.stream(), IntStream.range(0, Step.LANES).boxed()).distinct().toList()
        : known;
  }

  /** Deals the plan's lanes out in turn. Every coordinator of an attempt deals alike. */
  SortedMap<Integer, String> gatewayOfLane(RunLedger ledger) {
    List<String> names = ledger.standing().gateways();
    List<Integer> lanes = lanes();
    var dealt = new TreeMap<Integer, String>();
    for (int i = 0; i < lanes.size(); i++) {
      if (!ledger.isFinished(lanes.get(i))) {
        dealt.put(lanes.get(i), names.get(i % names.size()));
      }
    }
    return dealt;
  }
}
