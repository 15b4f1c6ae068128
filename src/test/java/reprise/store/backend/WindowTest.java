package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.gateway.Drain;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.replay.NextAttempt;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.sim.Simulation;
import reprise.store.backend.Production.Client;
import reprise.store.backend.replay.TestStore;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/** Captures that start and stop under load, and gateways that come and go meanwhile. */
class WindowTest {
  private final Production production = new Production(2);
  private final Simulation sim = production.sim;
  private final Client a = production.client(0);
  private final Client b = production.client(1);

  WindowTest() {
    a.run("create table t (k int primary key, v int); insert into t values (1, 10), (2, 20)");
  }

  @Test
  void anEmptyCaptureReplays() {
    production.start("it");
    HostileReplays replays = production.finish("it");
    assertThat(replays.requests).isEmpty();
    replays.assertConsistent(2);
  }

  @Test
  void aSessionThatSetPreparedBeganAndWroteBeforeTheStartGoesOn() {
    a.run("set timezone = 'Europe/Paris'");
    a.pipeline(new Frontend.Parse("s", "select v, now() from t where k = $1", List.of()));
    a.run("begin; update t set v = v + 1 where k = 1");
    b.run("update t set v = 21 where k = 2");
    production.start("it");
    b.run("select v from t where k = 1");
    assertThat(a.run("update t set v = v + 1 where k = 1; select v from t where k = 2; commit"))
        .containsExactly("20");
    assertThat(b.run("select v from t where k = 1")).containsExactly("12");
    assertThat(a.pipeline(WireClient.bind("", "s", 1), new Frontend.Execute("", 0)).rows())
        .singleElement()
        .asString()
        .matches("12\\|.*\\+0[12]");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[READ] [COMMIT] [READ] [READ]");
    replays.assertConsistent();
  }

  @Test
  void aTransactionOpenAtTheStartLeavesNothingUnlessItCommits() {
    Client c = production.client(0);
    a.run("begin; update t set v = 0 where k = 1");
    c.run("begin; update t set v = 0 where k = 2");
    production.start("it");
    b.run("update t set v = 1 where k = 1");
    assertThat(a.attempt("commit").sqlState()).isEqualTo("40001");
    c.run("rollback");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE COMMIT]");
    replays.assertConsistent();
  }

  @Test
  void aLargeTransactionOpenAtTheStartComesInPiecesAndStillWinsItsConflict() {
    a.run("begin; create table wide (k int primary key, v text); update t set v = 0 where k = 1");
    for (int k = 0; k < 6; k++) {
      a.run("insert into wide values (" + k + ", '" + "x".repeat(100_000) + "')");
    }
    production.start("it");
    b.run("begin; update t set v = 1 where k = 1");
    a.run("commit");
    assertThat(b.attempt("commit").sqlState()).isEqualTo("40001");
    assertThat(b.run("select count(*) from wide")).containsExactly("6");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE [AUXILIARY AUXILIARY COMMIT] COMMIT] [READ]");
    replays.assertConsistent();
  }

  @Test
  void aTransactionOpenAtTheStopEndsInARollbackAndCommitsIntoTheNextCapture() {
    production.start("first");
    a.run("begin; update t set v = 0 where k = 1");
    HostileReplays first = production.finish("first");
    production.start("second");
    a.run("update t set v = 0 where k = 2; commit");
    HostileReplays second = production.finish("second");
    assertThat(first.outline()).isEqualTo("[WRITE ROLLBACK]");
    assertThat(second.outline()).isEqualTo("[COMMIT]");
    first.assertConsistent();
    second.assertConsistent();
  }

  @Test
  void theSealWaitsForCommitsUnderWayOnEitherSideOfTheStop() {
    production.start("it");
    CompletableFuture<Done> answer = production.view(0).commits.holdAnswers();
    CompletableFuture<Done> call = production.view(1).commits.holdCalls();
    a.wire.query("update t set v = 0 where k = 1");
    CompletableFuture<WireClient.Reply> late = b.wire.query("update t set v = 0 where k = 2");
    production.settle();
    CompletableFuture<Manifest> stopped = production.beginStop("it");
    sim.runFor(Duration.ofSeconds(50));
    assertThat(stopped).isNotDone();
    answer.complete(Done.DONE);
    call.complete(Done.DONE);
    var replays = production.replays(sim.await(stopped));
    assertThat(sim.await(late).tags()).containsExactly("UPDATE 1");
    assertThat(replays.requests)
        .extracting(Request::kind)
        .containsExactlyInAnyOrder(
            Request.Kind.WRITE, Request.Kind.WRITE, Request.Kind.COMMIT, Request.Kind.ROLLBACK);
    replays.assertConsistent();
  }

  @Test
  void aCommitThatReachesAWindowUnrecordedIsAGapHoweverLateItIs() {
    StoreSnapshot snapshot = sim.await(production.store.snapshot());
    sim.runFor(Duration.ofHours(1));
    production.start("it");
    a.run("update t set v = 0");
    sim.await(production.store.commit(snapshot, new WriteSet(List.of())));
    assertThat(production.stop("it").gaps())
        .singleElement()
        .extracting(Gap::cause)
        .asString()
        .contains("window: 2", "Recorded: 1");
    production.start("later");
    a.run("update t set v = 1");
    production.finish("later").assertConsistent(1);
  }

  @Test
  void errorsBeforeAGatewaysFirstSnapshotInTheWindowAreRecorded() {
    Client c = production.client(1);
    c.run("set default_transaction_read_only = on");
    assertThat(c.attempt("delete from t").sqlState()).isEqualTo("25006");
    production.settle();
    production.start("it");
    assertThat(c.attempt("delete from t").sqlState()).isEqualTo("25006");
    production.settle();

    CompletableFuture<Done> held = production.view(0).snapshots.holdAnswers();
    a.run("begin read only");
    assertThat(a.attempt("delete from t").sqlState()).isEqualTo("25006");
    assertThat(a.attempt("select 1").sqlState()).isEqualTo("25P02");
    a.run("rollback");
    CompletableFuture<WireClient.Reply> slow = a.wire.query("select v from t");
    production.settle();
    production.cancel(0, a.wire.cancelRequest());
    assertThat(sim.await(slow).sqlState()).isEqualTo("57014");
    held.complete(Done.DONE);
    production.settle();

    a.run("begin");
    assertThat(a.pipeline(new Frontend.Execute("nothing", 0)).sqlState()).isEqualTo("34000");
    assertThat(a.attempt("delete from t").sqlState()).isEqualTo("25P02");
    a.run("commit");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline())
        .isEqualTo("[WRITE!] [WRITE! READ ROLLBACK] [READ!] [WRITE! ROLLBACK]");
    replays.assertConsistent();
    assertThat(production.view(0).openSnapshots + production.view(1).openSnapshots).isZero();
  }

  @Test
  void aRestoredStoreGoesOnWithProductionsSequences() {
    a.run("create table s (k serial primary key, v int); insert into s (v) values (1), (2)");
    production.start("it");
    Manifest capture = production.stop("it");
    var restored = new MemoryStore("test");
    var database = new TestStore(production.env, restored, production.captures);
    sim.await(
        database.restore(capture, Progress.NONE).thenCompose(_ -> database.checkReady(capture)));
    production.run(restored, "insert into s (v) values (3)");
    assertThat(production.run(restored, "select k from s where k = 3").rowCount()).isOne();
  }

  @Test
  void aGatewayThatRestartedIsAGapEvenIfItServedOnlyReads() {
    production.start("it");
    b.run("select v from t");
    production.machine(1).restart();
    production.awaitGateways();
    production.client(1).run("select v from t");
    assertThat(production.stop("it").gaps())
        .singleElement()
        .extracting(Gap::cause)
        .asString()
        .contains("production-gateway-2");
  }

  @Test
  void aDeadGatewayIsAGapOnlyIfItServedInTheWindow() {
    production.start("served");
    b.run("select v from t");
    production.machine(1).losePower();
    assertThat(production.stop("served").state()).isEqualTo(Manifest.State.GAP);
    production.start("absent");
    a.run("select v from t");
    production.finish("absent").assertConsistent(1);
  }

  @Test
  void aGatewayThatIsPausedAtTheStopGetsTimeToAnswer() {
    production.start("it");
    b.run("update t set v = 0");
    production.machine(1).pause();
    sim.after(Duration.ofSeconds(20), production.machine(1)::resume);
    production.finish("it").assertConsistent(1);
  }

  @Test
  void aDrainedGatewayLeavesNoGapAndItsNextLifeHasOtherSessionIds() {
    production.start("it");
    b.run("begin; update t set v = 0 where k = 1");

    assertThat(drain()).isEqualTo(new Drain(1, false));
    assertThat(sim.await(production.connect(1)).greeting().sqlState()).isEqualTo("57P03");
    b.run("commit");
    b.drop();
    assertThat(drain()).isEqualTo(new Drain(0, true));
    production.machine(1).restart();
    production.awaitGateways();
    Client later = production.client(1);
    later.run("select v from t");
    later.drop();
    assertThat(drain().sessions()).isZero();
    production.settle();
    production.machine(1).kill();

    Duration before = sim.elapsed();
    HostileReplays replays = production.finish("it");
    assertThat(sim.elapsed().minus(before)).isLessThan(Duration.ofSeconds(5));
    assertThat(replays.requests.stream().map(Request::session).distinct()).hasSize(2);
    replays.assertConsistent();
  }

  @Test
  void aGatewayThatIsReplacedAgainAndAgainNeverRepeatsASessionId() {
    int lives = 300;
    production.start("it");
    b.drop();
    for (int life = 0; life < lives; life++) {
      Client client = production.client(1);
      client.run("update t set v = v + 1 where k = 1");
      client.drop();
      drain();
      production.settle();
      production.machine(1).kill();
      production.machine(1).disk().wipe();
      production.machine(1).start();
      production.awaitGateways();
    }

    HostileReplays replays = production.finish("it");
    assertThat(replays.requests.stream().map(Request::session).distinct()).hasSize(lives);
    replays.assertConsistent();
  }

  @Test
  void aDrainedGatewayThatOnlyParsedInTheWindowSealsToo() {
    production.start("it");
    b.pipeline(new Frontend.Parse("s", "select v from t", List.of()));
    b.drop();
    assertThat(drain()).isEqualTo(new Drain(0, false));
    production.settle();
    assertThat(drain()).isEqualTo(new Drain(0, true));
    production.machine(1).kill();
    assertThat(production.finish("it").requests).isEmpty();
  }

  @Test
  void aGatewayWithAWrongClockStillTimesRequestsFromTheStart() {
    b.run("select 1");
    production.machine(1).jumpClock(Duration.ofDays(1));
    production.start("it");
    b.run("select 1");
    production.machine(1).jumpClock(Duration.ofDays(-2));
    sim.runFor(Duration.ofSeconds(10));
    b.run("select 1");
    List<Request> requests = production.finish("it").requests;
    assertThat(requests.getFirst().startMicros()).isLessThan(1_000_000);
    assertThat(requests.getLast().startMicros()).isBetween(10_000_000L, 11_000_000L);
  }

  @Test
  void aGatewayWhoseClockIsDecadesAheadStillKeepsTheOrder() {
    production.machine(1).jumpClock(Duration.ofDays(365 * 57));
    production.start("it");
    b.run("update t set v = 0");
    b.run("select v from t");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE COMMIT] [READ]");
    replays.assertConsistent(2);
  }

  @Test
  void stoppingAgainGivesTheSameClosing() {
    production.start("it");
    a.run("update t set v = 0");
    Manifest capture = production.stop("it");
    assertThat(
            sim.await(production.source.stop(capture.folder(), capture.opening(), Progress.NONE)))
        .isEqualTo(capture.closing());
  }

  @Test
  void aBaseOfManyPartsComesBackWhole() {
    a.run("create table wide (k int primary key, v text); create table empty (k int)");
    for (int k = 0; k < 200; k++) {
      a.run("insert into wide values (" + k + ", '" + "x".repeat(50_000) + "')");
    }
    production.start("it");
    a.run("select count(*) from empty");
    HostileReplays replays = production.finish("it");
    assertThat(replays.capture.opening().baseParts()).isGreaterThan(1);
    assertThat(replays.capture.opening().digests().tables()).containsOnlyKeys("t", "wide");
    replays.assertConsistent(1);
  }

  @Test
  void replayRefusesProductionAndADatabaseThatIsNotTheBase() {
    production.start("it");
    Manifest capture = production.stop("it");
    var itself = new TestStore(production.env, production.store, production.captures);
    assertThatThrownBy(() -> sim.await(itself.restore(capture, Progress.NONE)))
        .hasMessageContaining("is the production database");
    assertThatThrownBy(() -> sim.await(itself.checkReady(capture)))
        .matches(error -> Failure.is(Failure.Kind.REFUSED, error));
    assertThat(a.run("select count(*) from t")).containsExactly("2");

    var empty = new TestStore(production.env, new MemoryStore("test"), production.captures);
    assertThatThrownBy(() -> sim.await(empty.checkReady(capture)))
        .hasMessageContaining("the rows of t differ");
  }

  @Test
  void aForeignWriteBetweenTheCheckAndTheFirstAttemptIsRefused() {
    production.start("it");
    Manifest capture = production.stop("it");
    var store = new MemoryStore("test");
    var database = new TestStore(production.env, store, production.captures);
    sim.await(
        database.restore(capture, Progress.NONE).thenCompose(_ -> database.checkReady(capture)));
    production.run(store, "update t set v = 0 where k = 1");
    assertThatThrownBy(() -> sim.await(database.beginAttempt(capture, NextAttempt.firstOf("run"))))
        .matches(error -> Failure.is(Failure.Kind.REFUSED, error))
        .hasMessageContaining("the rows of t differ");
  }

  @Test
  void aRestoreThatWakesAfterItsSuccessorsRunChangesNothing() {
    production.start("it");
    Manifest capture = production.stop("it");
    var database = new TestStore(production.env, new MemoryStore("test"), production.captures);
    var woken = new CompletableFuture<Done>();
    var late = database.restoreIf(() -> woken, capture, Progress.NONE);
    sim.await(database.restore(capture, Progress.NONE));
    String first = sim.await(database.beginAttempt(capture, NextAttempt.firstOf("run")));
    woken.complete(Done.DONE);
    assertThatThrownBy(() -> sim.await(late)).hasMessageContaining("run run has begun");
    sim.await(database.beginAttempt(capture, NextAttempt.firstOf("run").after(first, 0)));
    sim.await(database.restore(capture, Progress.NONE));
  }

  private Drain drain() {
    var control = new RpcClient(production.env, production.gateways.get(1).control());
    return sim.await(control.call(Drain.METHOD, Done.DONE, Duration.ofSeconds(5)));
  }
}
