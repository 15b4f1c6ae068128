package reprise.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.faults.SqlConnection;
import reprise.faults.WireConnection;
import reprise.node.Roles;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.replay.coordinator.Replays;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Env;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Commands and clients that stand still, while more is written than a store node can hold. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class SmallHeapsTest {
  private static final int WRITES = 600;
  private static final int READS = 30_000;

  private final World world;
  private final Simulation sim;
  private final Env env;
  private final Machine command;
  private final Vault vault;
  private final Captures captures;
  private final SqlConnection writer;

  SmallHeapsTest(long seed) {
    world = new World(seed, true);
    sim = world.sim;
    env = sim.client("command");
    command = sim.machine("command");
    vault = Vaults.connect(env, world.cluster);
    captures = new Captures(env, vault);
    sim.client("clients");
    writer = connect();
    run(writer, BigRows.SCHEMA + "; create table small (k int primary key)");
    sim.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aPausedStartGivesWayAndTheNextOneWorks() {
    CompletableFuture<Manifest> started = start();
    pauseCommandOnce(timestampMoves(Side.PRODUCTION, 1));
    rewrite();
    sim.runFor(Duration.ofSeconds(40));
    command.resume();
    assertThatThrownBy(() -> sim.await(started)).hasMessageContaining("the capture gave way");
    sim.await(start());
    assertThat(sim.await(stop()).state()).isEqualTo(Manifest.State.COMPLETE);
  }

  @Test
  void aPausedStopEndsInAGap() {
    sim.await(start());
    sim.runFor(Duration.ofSeconds(1));
    CompletableFuture<Manifest> stopped = stop();
    pauseCommandOnce(timestampMoves(Side.PRODUCTION, 1));
    rewrite();
    command.resume();
    assertThat(sim.await(stopped).gaps())
        .map(Gap::cause)
        .singleElement()
        .asString()
        .contains("the stop was held up");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedReplayWaitsAndCanStillRepeatItsRequests(boolean sameSequencer) {
    sim.await(start());
    run(writer, "select count(*) from small");
    rewrite();
    run(connect(), "select count(*) from small");
    CompletableFuture<RunResult> result = replay(sim.await(stop()));
    pauseCommandOnce(timestampMoves(Side.TEST, 100));
    sim.runFor(Duration.ofSeconds(40));
    assertConsistentAfterLosingTheGate(result, sameSequencer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleTransactionsGiveWayAndTheirReplaySurvivesALostGate(boolean sameSequencer) {
    sim.await(start());
    SqlConnection reading = connect();
    SqlConnection writing = connect();
    SqlConnection late = connect();
    run(reading, "begin; select n from big");
    run(writing, "begin; insert into small values (1)");
    run(late, "begin; select n from big");
    rewrite();
    run(reading, "commit");
    assertThat(sim.await(writing.query("commit")).sqlState()).isEqualTo("72000");
    assertThat(sim.await(late.query("select n from big")).sqlState()).isEqualTo("72000");
    CompletableFuture<RunResult> result = replay(sim.await(stop()));
    sim.runUntil(timestampMoves(Side.TEST, WRITES / 2), Duration.ofMinutes(5));
    assertConsistentAfterLosingTheGate(result, sameSequencer);
  }

  @Test
  void anIdleTransactionDoesNotKeepEveryTicket() {
    CompletableFuture<RunResult> result = replay(readsBesideAnIdleTransaction());
    Machine node = world.sequencers(Side.TEST).getFirst();
    sim.runUntil(() -> node.metric("replayed_requests") > READS * 4 / 5, Duration.ofMinutes(10));
    // The replay stands still until what it has judged is saved.
    List<Machine> agents = world.machines(Role.AGENT, null);
    agents.forEach(Machine::pause);
    sim.runFor(Duration.ofSeconds(2));
    assertThat(node.metric("store_ticket_bytes"))
        .isPositive()
        .isLessThan(Long.BYTES * READS * 2 / 3);
    agents.forEach(Machine::resume);
    restartGate();
    assertConsistentAfterRepeats(result);
  }

  private Manifest readsBesideAnIdleTransaction() {
    sim.await(start());
    SqlConnection idle = connect();
    run(idle, "begin; select n from big");
    for (int i = 0; i < READS; i++) {
      run(writer, "select k from small where k = 1");
    }
    run(idle, "commit");
    return sim.await(stop());
  }

  @Test
  void aRunWhoseSnapshotsAreGoneStartsOver() {
    sim.await(start());
    rewrite();
    Manifest capture = sim.await(stop());
    List<Machine> nodes = world.machines(Role.STORE, Side.TEST);
    nodes.forEach(node -> node.setHeap(1L << 30));
    nodes.forEach(Machine::restart);
    CompletableFuture<RunResult> result = replay(capture);
    pauseCommandOnce(
        () -> nodes.getFirst().isReady() && nodes.getFirst().metric("store_shard_timestamp") > 20);
    sim.runFor(Duration.ofSeconds(1));
    nodes.forEach(node -> node.setHeap(World.SMALL_HEAP_BYTES));
    nodes.forEach(Machine::restart);
    command.resume();
    assertThat(sim.await(result).verdict()).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.join().attempts()).as("attempts since it started over").isOne();
  }

  @Test
  void transactionsThatCannotCommitYetDoNotFillTheSequencer() {
    sim.await(start());
    // Reads make the replay expect no writes, so it opens the transactions behind them all at once.
    for (int i = 0; i < 100; i++) {
      run(writer, "select count(*) from small");
    }
    for (int k = 0; k < 150; k++) {
      run(connect(), "insert into big values (%d, 0, '%s')".formatted(10 + k, "x".repeat(4000)));
    }
    assertThat(peakInReplay(sim.await(stop()), "replay_transaction_bytes"))
        .isPositive()
        .isLessThan(World.SMALL_HEAP_BYTES / 2);
  }

  /** The whole capture is one block of row changes, and its quiet start misleads the estimate. */
  @Test
  void aTransactionBehindABurstInOneBlockWaitsForItsTurn() {
    sim.await(start());
    for (int i = 0; i < 2000; i++) {
      run(writer, "select count(*) from small");
    }
    for (int i = 0; i < 80; i++) {
      run(writer, BigRows.update(i));
    }
    run(writer, "select count(*) from small");
    run(connect(), "insert into small values (1)");
    RunResult result = sim.await(replay(sim.await(stop())));
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
  }

  /** It has read its rows by the time that it waits for its client to fetch the rest. */
  @Test
  void aSlowReadIsReplayedBeforeTheWritesBesideIt() {
    for (int k = 0; k < 1100; k++) {
      run(writer, "insert into small values (" + k + ")");
    }
    sim.await(start());
    var reading = (WireConnection) connect();
    run(reading, "begin; select n from big");
    List<Frontend> firstRow =
        WireClient.extended("select k from small order by k desc").stream()
            .<Frontend>map(
                it -> it instanceof Frontend.Execute ? new Frontend.Execute("", 1) : (Frontend) it)
            .toList();
    assertThat(sim.await(reading.client().pipeline(firstRow)).rows()).hasSize(1);
    rewrite();
    run(reading, "commit");
    RunResult result = sim.await(replay(sim.await(stop())));
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
  }

  @Test
  void largeArgumentsDoNotFillTheSequencer() {
    sim.await(start());
    List<SqlConnection> sessions = Stream.generate(this::connect).limit(4).toList();
    for (int i = 0; i < 400; i++) {
      run(sessions.get(i % 4), "update big set v = '" + i + "x".repeat(8000) + "' where k = 0");
    }
    assertThat(peakInReplay(sim.await(stop()), "replay_page_bytes"))
        .isPositive()
        .isLessThan(World.SMALL_HEAP_BYTES / 3);
  }

  @Test
  void writesThatAFullStoreRefusedAreNoMismatches() {
    sim.await(start());
    fill();
    run(writer, "delete from big where k < 50");
    run(writer, "insert into big values (0, 0, 'x')");
    RunResult result = sim.await(replay(sim.await(stop())));
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
  }

  @Test
  void aTestStoreThatIsTooSmallForTheRowsSaysSo() {
    sim.await(start());
    fill();
    Manifest growing = sim.await(stop());
    for (Machine node : world.machines(Role.STORE, Side.TEST)) {
      node.setHeap(World.SMALL_HEAP_BYTES * 2 / 3);
      node.restart();
    }
    RunResult result = sim.await(replay(growing));
    assertThat(result.verdict()).isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(result.reason()).contains("the store is full", "heap_mib");
    assertThat(result.attempts()).as("attempts, since no later one could fit").isOne();
  }

  private void fill() {
    String state = "";
    for (int k = 10; state.isEmpty(); k++) {
      state =
          sim.await(
                  writer.query("insert into big values (" + k + ", 0, '" + "x".repeat(8000) + "')"))
              .sqlState();
      sim.runFor(Duration.ofMillis(5));
    }
    assertThat(state).isEqualTo("53200");
  }

  /** The replay must be consistent in its first attempt. */
  private long peakInReplay(Manifest capture, String gauge) {
    CompletableFuture<RunResult> replay = replay(capture);
    List<Machine> nodes = world.sequencers(Side.TEST);
    var peak = new LongAccumulator(Math::max, 0);
    sim.runUntil(
        () -> {
          nodes.forEach(node -> peak.accumulate(node.metric(gauge)));
          return replay.isDone();
        },
        Duration.ofMinutes(10));
    RunResult result = replay.join();
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.attempts()).isOne();
    return peak.get();
  }

  /** The gate is in the sequencer's process. */
  private void restartGate() {
    world.sequencers(Side.TEST).getFirst().restart();
  }

  /** A sequencer that stays collects old versions at once, and a new one only after a while. */
  private void assertConsistentAfterLosingTheGate(
      CompletableFuture<RunResult> replay, boolean sameSequencer) {
    Machine sequencer = world.sequencers(Side.TEST).getFirst();
    long term = sequencer.metric("store_term");
    if (sameSequencer) {
      sim.network().partition(List.of(sequencer), List.of(command));
      sim.network().partition(List.of(sequencer), world.machines(Role.AGENT, null));
    } else {
      restartGate();
    }
    command.resume();
    if (sameSequencer) {
      sim.runFor(Duration.ofSeconds(20));
      sim.network().heal();
    }
    assertConsistentAfterRepeats(replay);
    assertThat(sequencer.metric("store_term") == term).isEqualTo(sameSequencer);
  }

  private void assertConsistentAfterRepeats(CompletableFuture<RunResult> replay) {
    RunResult result = sim.await(replay);
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.attempts()).isGreaterThan(1);
  }

  private BooleanSupplier timestampMoves(Side side, int by) {
    Machine node = world.machines(Role.STORE, side).getFirst();
    long from = node.metric("store_shard_timestamp");
    return () -> node.metric("store_shard_timestamp") >= from + by;
  }

  private void pauseCommandOnce(BooleanSupplier condition) {
    sim.runUntil(condition, Duration.ofMinutes(5));
    command.pause();
  }

  private void rewrite() {
    for (int i = 0; i < WRITES; i++) {
      run(writer, BigRows.update(i));
      sim.runFor(Duration.ofMillis(5));
    }
  }

  private CompletableFuture<Manifest> start() {
    return captures.start("c", Roles.captureSource(env, world.cluster));
  }

  private CompletableFuture<Manifest> stop() {
    return captures.stop("c", Roles.captureSource(env, world.cluster), Progress.NONE);
  }

  private CompletableFuture<RunResult> replay(Manifest capture) {
    Plan plan = sim.await(Planning.findOrBuild(env, world.cluster, vault, capture, Progress.NONE));
    String name = new Runs(env, vault).newName(Instant.EPOCH);
    var info = new RunInfo(name, "c", plan, Instant.EPOCH, true, 0, false, false, "", 0);
    return new Replays(
            env, world.cluster, vault, Roles.testDatabase(env, world.cluster), Progress.NONE)
        .start(capture, info, Long.MAX_VALUE);
  }

  private SqlConnection connect() {
    return sim.await(
        WireConnection.dialer(sim.machine("clients").env(), world.cluster.password())
            .dial(world.cluster.nodes(Role.GATEWAY, Side.PRODUCTION).getFirst()));
  }

  private void run(SqlConnection connection, String sql) {
    assertThat(sim.await(connection.query(sql)).sqlState()).isEmpty();
  }
}
