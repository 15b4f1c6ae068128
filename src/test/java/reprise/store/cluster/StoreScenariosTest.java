package reprise.store.cluster;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;
import static reprise.store.kv.Model.text;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;
import reprise.store.kv.CommitResult;
import reprise.store.kv.Model;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.Row;
import reprise.store.kv.RowPack;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/** Sequences of faults that random ones seldom make, and how long recovery may take. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class StoreScenariosTest {
  private final SimStore store;
  private final Simulation sim;
  private final Env env;
  private final StoreClient client;

  StoreScenariosTest(long seed) {
    store = new SimStore(seed);
    sim = store.sim;
    env = sim.client("gateway");
    client = store.client(env, "gateway");
  }

  @BeforeEach
  void commitOneRow() {
    sim.await(write(client, 1, "first"));
    store.awaitHealthy();
  }

  @Test
  void aDeposedSequencerHandsOutNoOldSnapshot() {
    StoreClient stranded = store.client(sim.client("stranded"), "stranded");
    sim.await(stranded.identity());
    Machine old = store.sequencer();
    old.pause();
    sim.network().partition(List.of(old, sim.machine("stranded")), others(old));
    long latest = sim.await(write(client, 1, "second")).timestamp();
    CompletableFuture<StoreSnapshot> asked = stranded.snapshot();
    old.resume();
    sim.runFor(Duration.ofSeconds(3));
    sim.healAll();
    assertThat(sim.await(asked).timestamp()).isEqualTo(latest);
  }

  @Test
  void aSequencerWhoseMachineSleptHandsOutNoOldSnapshot() {
    StoreClient stranded = store.client(sim.client("stranded"), "stranded");
    sim.await(stranded.identity());
    Machine old = store.sequencer();
    Duration asleepAt = sim.elapsed();
    old.pause();
    sim.network().partition(List.of(old, sim.machine("stranded")), others(old));
    long latest = sim.await(write(client, 1, "second")).timestamp();
    CompletableFuture<StoreSnapshot> asked = stranded.snapshot();
    old.wakeAfter(sim.elapsed().minus(asleepAt));
    sim.runFor(Duration.ofSeconds(3));
    sim.healAll();
    assertThat(sim.await(asked).timestamp()).isEqualTo(latest);
  }

  @Test
  void damageThatNobodyReadsIsRepairedBeforeTheNextLogRots() {
    for (Machine voter : store.voters) {
      voter.disk().flipByte(voter.disk().files().getFirst(), 20);
      long passes = voter.metric("store_scrubs");
      sim.runUntil(() -> voter.metric("store_scrubs") > passes, Duration.ofMinutes(81));
      sim.runFor(Duration.ofSeconds(5));
    }
    store.machines.forEach(Machine::losePower);
    sim.healAll();
    assertThat(read(1)).isEqualTo(text("first"));
  }

  @Test
  void aVoterThatForgotAnElectionDoesNotHelpTheOldSequencer() {
    StoreClient stranded = store.client(sim.client("stranded"), "stranded");
    StoreSnapshot before = sim.await(stranded.snapshot());
    Machine old = store.sequencer();
    Machine forgetful = others(old).getFirst();
    SimDisk.Image earlier = forgetful.disk().save();
    old.pause();
    sim.network().isolate(old);
    sim.await(write(client, 1, "second"));
    forgetful.disk().putBack(earlier);
    sim.network().heal();
    sim.network().isolate(others(old).get(1));
    forgetful.start();
    old.resume();
    CompletableFuture<CommitResult> rival = stranded.commit(before, put("t", 1, "rival"));
    sim.runFor(Duration.ofSeconds(3));
    assertThat(rival).isNotDone();
    sim.healAll();
    assertThat(sim.await(rival).committed()).isFalse();
    assertThat(read(1)).isEqualTo(text("second"));
  }

  @Test
  void aSequencerThatReturnsHasForgottenItsDroppedDecisions() {
    StoreClient stranded = store.client(sim.client("stranded"), "stranded");
    StoreSnapshot before = sim.await(stranded.snapshot());
    Machine old = store.sequencer();
    sim.network().partition(List.of(old, sim.machine("stranded")), others(old));
    sim.network().partition(List.of(old), List.of(sim.machine("gateway")));
    stranded.commit(before, put("t", 2, "never confirmed"));
    sim.runFor(Duration.ofMillis(100));
    sim.machine("stranded").kill();
    StoreSnapshot rival = sim.await(client.snapshot());
    sim.await(write(client, 1, "second"));
    sim.network().heal();
    sim.runFor(Duration.ofSeconds(1));
    for (int elections = 0; !old.equals(store.sequencer()); elections++) {
      assertThat(elections).isLessThan(50);
      Machine current = store.sequencer();
      current.pause();
      sim.runFor(Duration.ofSeconds(2));
      current.resume();
      sim.runFor(Duration.ofSeconds(1));
    }
    assertThat(sim.await(client.commit(rival, put("t", 1, "x"))).committed()).isFalse();
    assertThat(sim.await(client.commit(rival, put("t", 2, "x"))).committed()).isTrue();
  }

  @Test
  void twoVotersThatMayBothLackACommitWaitForTheThird() {
    Machine holder = store.sequencer();
    Machine rolledBack = others(holder).getFirst();
    Machine behind = others(holder).get(1);
    SimDisk.Image earlier = rolledBack.disk().save();
    sim.network().isolate(behind);
    sim.await(write(client, 1, "second"));
    holder.kill();
    rolledBack.disk().putBack(earlier);
    rolledBack.start();
    sim.network().heal();
    sim.runFor(Duration.ofSeconds(10));
    assertThat(store.sequencer()).isNull();
    holder.start();
    assertThat(read(1)).isEqualTo(text("second"));
  }

  @Test
  void aSequencerThatALargeCommitStallsIsNotReplacedUnlessItStaysAway() {
    Machine busy = store.sequencer();
    StoreSnapshot snapshot = sim.await(client.snapshot());
    busy.pause();
    var large = client.commit(snapshot, put("t", 2, "x".repeat(24 << 20)));
    sim.runFor(Duration.ofMillis(1500));
    assertThat(others(busy).subList(0, 2))
        .noneMatch(voter -> SimStore.shows(voter, "store_sequencer"));
    sim.runFor(Duration.ofMillis(1500));
    assertThat(others(busy).subList(0, 2))
        .anyMatch(voter -> SimStore.shows(voter, "store_sequencer"));
    assertThat(sim.await(large).committed()).isTrue();
  }

  @Test
  void aPausedSequencerIsReplacedWithinTwoSeconds() {
    store.sequencer().pause();
    assertThat(sim.await(write(client, 1, "second"), Duration.ofSeconds(2)).committed()).isTrue();
  }

  @Test
  void aSteadySequencerThatIsLostHoldsRequestsForLessThan600Millis() {
    for (Consumer<Machine> fault :
        List.<Consumer<Machine>>of(Machine::pause, Machine::kill, sim.network()::isolate)) {
      sim.runFor(Duration.ofSeconds(10));
      fault.accept(store.sequencer());
      var rows =
          write(client, 1, "second")
              .thenCompose(_ -> client.snapshot())
              .thenCompose(snapshot -> client.scan(snapshot, "t", key(0), null, 10));
      assertThat(sim.await(rows, Duration.ofMillis(600))).hasSize(1);
      sim.healAll();
      store.awaitHealthy();
    }
  }

  @Test
  void aSequencerWhoseStallsGrowIsWaitedFor() {
    sim.runFor(Duration.ofSeconds(10));
    Machine crowded = store.sequencer();
    long term = crowded.metric("store_term");
    for (int millis : new int[] {250, 400, 650, 800}) {
      crowded.pauseFor(Duration.ofMillis(millis));
      sim.runFor(Duration.ofMillis(millis + 500));
    }
    assertThat(store.voters).allMatch(voter -> voter.metric("store_term") == term);
  }

  @Test
  void aCrowdedSequencerHandsOverAtOnceAndKeepsNoLease() {
    StoreClient stranded = store.client(sim.client("stranded"), "stranded");
    sim.await(stranded.identity());
    Machine old = store.sequencer();
    long term = old.metric("store_term");
    old.crowdFor(10);
    sim.runUntil(() -> others(old).getFirst().metric("store_term") > term, Duration.ofMillis(4300));
    sim.network().partition(List.of(old, sim.machine("stranded")), others(old));
    CompletableFuture<StoreSnapshot> asked = stranded.snapshot();
    long latest = sim.await(write(client, 1, "second"), Duration.ofMillis(300)).timestamp();
    sim.healAll();
    assertThat(sim.await(asked).timestamp()).isEqualTo(latest);
    assertThat(store.sequencer()).isNotEqualTo(old);
  }

  @Test
  void aSequencerStaysUnlessItAloneIsCrowdedForLongAndBothOthersAreUp() {
    Machine sequencer = store.sequencer();
    long term = sequencer.metric("store_term");
    Machine follower = others(sequencer).getFirst();
    sequencer.crowdFor(1);
    sim.runFor(Duration.ofSeconds(5));
    follower.crowdFor(12);
    sim.runFor(Duration.ofSeconds(5));
    sequencer.crowdFor(15);
    sim.runFor(Duration.ofSeconds(5));
    others(sequencer).get(1).kill();
    sim.runFor(Duration.ofSeconds(10));
    assertThat(sequencer.metric("store_term")).isEqualTo(term);
  }

  @Test
  void aPausedShardStallsReadsOnceAndBriefly() {
    StoreSnapshot snapshot = sim.await(client.snapshot());
    others(store.sequencer()).getFirst().pause();
    sim.await(client.scan(snapshot, "t", key(0), null, 10), Duration.ofMillis(200));
    sim.runFor(Duration.ofSeconds(2));
    assertThat(sim.await(client.scan(snapshot, "t", key(0), null, 10), Duration.ofMillis(20)))
        .hasSize(1);
  }

  @Test
  void theLogStaysShortAndNodesRebuildFromWhatIsLeft() {
    for (int i = 0; i < 3000; i++) {
      sim.await(write(client, i % 10, "%100d".formatted(i)));
      sim.runFor(Duration.ofMillis(5));
    }
    sim.runFor(Duration.ofSeconds(20));
    for (Machine voter : store.voters) {
      assertThat(voter.metric("store_log_start")).isGreaterThan(2000);
      assertThat(voter.disk().files()).hasSizeLessThan(5);
    }
    store.machines.forEach(Machine::losePower);
    store.voters.getFirst().disk().wipe();
    sim.healAll();
    assertThat(read(9)).isEqualTo(text("%100d".formatted(2999)));
  }

  @Test
  void twoEmptyDisksAreNotOutvotedByOneThatIsBehind() {
    List<Machine> holders = commitOnTwoVoters();
    sim.machine("gateway").kill();
    holders.forEach(voter -> voter.disk().wipe());
    assertNoSequencerAfterHealing();

    // Copying the log that is left accepts the loss.
    Machine survivor =
        store.voters.stream().filter(it -> !holders.contains(it)).findAny().orElseThrow();
    store.machines.forEach(Machine::kill);
    SimDisk.Image log = survivor.disk().save();
    var files = new HashMap<>(log.files());
    assertThat(files.remove("term")).isNotNull();
    store.voters.forEach(voter -> voter.disk().putBack(new SimDisk.Image(files, log.folders())));
    sim.healAll();
    store.awaitHealthy();
  }

  @Test
  void twoDamagedLogsAreNotOutvotedByOneThatIsBehind() {
    List<Machine> holders = commitOnTwoVoters();
    sim.machine("gateway").kill();
    holders.forEach(voter -> voter.disk().flipByte(voter.disk().files().getFirst(), 20));
    assertNoSequencerAfterHealing();
  }

  @Test
  void aGatewayKeepsTwoOldDisksFromServing() {
    var earlier = store.voters.stream().collect(toMap(it -> it, it -> it.disk().save()));
    commitOnTwoVoters().forEach(voter -> voter.disk().putBack(earlier.get(voter)));
    sim.healAll();
    assertThatThrownBy(() -> read(1)).matches(it -> Failure.is(Failure.Kind.UNREACHABLE, it));
    assertThat(store.sequencer()).isNull();
  }

  /** Returns the voters that hold the commit. */
  private List<Machine> commitOnTwoVoters() {
    Machine behind = others(store.sequencer()).getFirst();
    behind.kill();
    sim.await(write(client, 1, "second"));
    sim.runFor(Duration.ofSeconds(2));
    List<Machine> holders = others(behind).subList(0, 2);
    holders.forEach(Machine::kill);
    return holders;
  }

  private void assertNoSequencerAfterHealing() {
    sim.healAll();
    sim.runFor(Duration.ofSeconds(10));
    assertThat(store.voters).allMatch(it -> it.metric("store_sequencer") == 0);
  }

  @Test
  void aStrayFileBesideTheLogIsIgnored() {
    for (Machine voter : store.voters) {
      voter.env().disk().open("log/.DS_Store").close();
    }
    store.machines.forEach(Machine::losePower);
    sim.healAll();
    assertThat(read(1)).isEqualTo(text("first"));
  }

  @Test
  void aSequencerThatFindsDamageInItsLogGetsTheEntryAgain() {
    for (int i = 0; i < 100; i++) {
      sim.await(write(client, i, "%100d".formatted(i)));
    }
    Machine damaged = store.sequencer();
    damaged.disk().flipByte(damaged.disk().files().getFirst(), 500);
    others(damaged).getFirst().restart();
    sim.runUntil(() -> !SimStore.shows(damaged, "store_trusted"), Duration.ofSeconds(5));
    store.awaitHealthy();
    assertThat(read(3)).isEqualTo(text("%100d".formatted(3)));
  }

  @Test
  void onlyAGatewayThatStaysInTouchKeepsItsSnapshot() {
    StoreClient silent = store.client(sim.client("silent"), "silent");
    StoreSnapshot lost = sim.await(silent.snapshot());
    sim.await(write(client, 1, "second"));
    StoreSnapshot kept = sim.await(client.snapshot());
    sim.await(write(client, 1, "third"));
    sim.machine("silent").pause();
    sim.runFor(SimStore.CLIENT_TIMEOUT.multipliedBy(3));
    sim.healAll();
    assertThatThrownBy(() -> sim.await(silent.get(lost, "t", List.of(key(1)))))
        .hasMessageContaining("too old");
    assertThat(sim.await(client.get(kept, "t", List.of(key(1))))).containsExactly(text("second"));
  }

  @Test
  void theRosterHoldsJustTheGatewaysThatWereTold() {
    StoreClient command = store.client(env, "");
    sim.await(store.client(env, "idle").snapshot());
    sim.await(command.openWindow("w"));
    assertThat(sim.await(command.snapshot()).window()).isNull();
    assertThat(sim.await(client.snapshot()).window().folder()).isEqualTo("w");
    store.machines.forEach(Machine::losePower);
    sim.healAll();
    assertThat(sim.await(command.closeWindow("w")).roster()).containsExactly("gateway");
  }

  @Test
  void eachGatewayKeepsASeatOfItsOwn() {
    StoreClient later = store.client(env, "a later one");
    sim.await(store.client(env, "").openWindow("w"));
    assertThat(sim.await(client.snapshot()).window().seat()).isZero();
    assertThat(sim.await(write(later, 2, "second")).window().seat()).isOne();
    store.machines.forEach(Machine::losePower);
    sim.healAll();
    assertThat(sim.await(store.client(env, "a").snapshot()).window().seat()).isEqualTo(2);
    assertThat(sim.await(later.snapshot()).window().seat()).isOne();
    assertThat(sim.await(write(client, 3, "third")).window().seat()).isZero();
  }

  @Test
  void aLongScanMergesThePartitionsInOrder() {
    List<Row> rows =
        LongStream.range(0, 12_000).mapToObj(i -> new Row(key(i), new byte[300])).toList();
    sim.await(client.load(RowPack.of("big", rows), RestoreTry.first(0)));
    StoreSnapshot snapshot = sim.await(client.snapshot());
    assertThat(Model.show(sim.await(client.scan(snapshot, "big", key(5), null, 11_000))))
        .isEqualTo(Model.show(rows.subList(5, 11_005)));
  }

  @Test
  void aTrialLosesWithoutASyncOnlyToASafeWinnerAndLosesAgainAfterACrash() {
    long attempt = sim.await(client.beginAttempt("run", true, ""));
    var loop = new ReplayLoop(store, attempt);
    StoreSnapshot early = sim.await(loop.snapshot(new Ticket(attempt, 1)));
    WriteSet writes = put("t", 1, "second");
    store.voters.forEach(voter -> voter.disk().setDelay(Duration.ofMillis(200)));
    var winner = loop.commit(early, writes, new Ticket(attempt, 2));
    var beforeWinner = loop.commit(early, writes, new Ticket(attempt, 3, true));
    assertThat(sim.await(beforeWinner).committed()).isFalse();
    assertThat(read(1)).isEqualTo(text("second"));
    assertThat(sim.await(winner).committed()).isTrue();

    long asked = env.nanoTime();
    var afterWinner = loop.commit(early, writes, new Ticket(attempt, 4, true));
    assertThat(sim.await(afterWinner).committed()).isFalse();
    assertThat(env.nanoTime() - asked).isLessThan(Duration.ofMillis(100).toNanos());

    store.machines.forEach(Machine::losePower);
    sim.healAll();
    long next = sim.await(client.beginAttempt("run", false, ""));
    loop = new ReplayLoop(store, next);
    assertThat(sim.await(loop.snapshot(new Ticket(next, 1)))).isEqualTo(early);
    assertThat(sim.await(loop.commit(early, writes, new Ticket(next, 4, true))).committed())
        .isFalse();
  }

  private List<Machine> others(Machine than) {
    var others = new ArrayList<>(store.machines);
    others.remove(than);
    return others;
  }

  private static CompletableFuture<CommitResult> write(StoreClient by, long key, String value) {
    return by.snapshot()
        .thenCompose(
            snapshot ->
                by.commit(snapshot, put("t", key, value))
                    .whenComplete((_, _) -> by.release(snapshot)));
  }

  private byte[] read(long key) {
    return sim.await(client.snapshot().thenCompose(it -> client.get(it, "t", List.of(key(key)))))
        .getFirst();
  }
}
