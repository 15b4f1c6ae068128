package reprise.store.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.backend.HostileReplays.conflict;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Gap;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.sim.Simulation;
import reprise.store.backend.Production.Client;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.StoreFootprint;

/** Each trap on the way from a stamp to a consistent replay, in a history of its own. */
class StampsTest {
  private final Production production = new Production(1);
  private final Simulation sim = production.sim;
  private final Client a = production.client(0);
  private final Client b = production.client(1);
  private final Client c = production.client(0);

  StampsTest() {
    a.run("create table t (k int primary key, v int); create table u (k int primary key, v int)");
    a.run("insert into t values (1, 10), (2, 20), (3, 30)");
    production.start("it");
  }

  @Test
  void theOpenerCarriesWhatIsReadLaterUnderItsSnapshot() {
    a.run("begin; select v from t where k = 1");
    b.run("update t set v = 21 where k = 2");
    assertThat(a.run("select v from t where k = 2; commit")).containsExactly("20");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[READ [WRITE READ COMMIT] COMMIT]");
    assertNeeds(replays, request -> request.opens() ? request.reads() : request.touches());
  }

  @Test
  void aLostConflictReadsItsWriteSetAndLosesAgain() {
    a.run("begin; update t set v = v + 1 where k = 1");
    b.run("update t set v = v + 100 where k = 1");
    assertThat(a.attempt("commit").sqlState()).isEqualTo("40001");
    assertThat(a.run("update t set v = v + 1 where k = 1 returning v")).containsExactly("111");
    HostileReplays replays = production.finish("it");
    Request lost =
        replays.requests.stream()
            .filter(request -> request.outcome().failed())
            .findAny()
            .orElseThrow();
    assertThat(lost.touches()).containsExactly(Touch.row(Touch.Mode.READ, "t", 1));
    assertNeeds(replays, request -> request.outcome().failed() ? List.of() : request.touches());
  }

  @Test
  void aReadOfAnAbsentRowTouchesThatRow() {
    assertThat(a.run("select v from t where k = 9")).isEmpty();
    b.run("insert into t values (9, 90)");
    b.run("delete from t where k = 1");
    assertThat(c.run("select v from t where k = 1")).isEmpty();
    assertNeeds(production.finish("it"), StampsTest::withoutReadStamps);
  }

  @Test
  void aScanTouchesRowsThatDoNotExistYet() {
    assertThat(a.run("select count(*) from t where v > 0")).containsExactly("3");
    b.run("insert into t values (9, 90)");
    c.run("insert into t values (8, 80)");
    assertThat(a.run("select count(*) from t where v > 0")).containsExactly("5");
    HostileReplays replays = production.finish("it");
    assertThat(conflict(replays.requests.get(2), replays.requests.get(4)))
        .as("the two inserts")
        .isFalse();
    assertNeeds(replays, StampsTest::withoutReadStamps);
  }

  @Test
  void aKeyRangeIsOrderedByItsRange() {
    a.run("select k from t where k between 2 and 6");
    b.run("insert into t values (5, 50)");
    c.run("insert into t values (7, 70)");
    HostileReplays replays = production.finish("it");
    assertThat(conflict(replays.requests.get(0), replays.requests.get(2))).isTrue();
    assertThat(conflict(replays.requests.get(0), replays.requests.get(4))).isFalse();
    assertNeeds(replays, StampsTest::withoutReadStamps);
  }

  @Test
  void anotherCommitCanFallInsideAnAutocommitWrite() {
    CompletableFuture<Done> held = production.view(0).commits.holdCalls();
    CompletableFuture<WireClient.Reply> slow =
        a.wire.query("update t set v = v + 1 where k <= 2 and v < 15");
    production.settle();
    b.run("update t set v = 5 where k = 2");
    b.run("select v from t where k = 1");
    held.complete(Done.DONE);
    assertThat(sim.await(slow).tags()).containsExactly("UPDATE 1");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE [WRITE COMMIT] [READ] COMMIT]");
    replays.assertConsistent();
  }

  @Test
  void aSchemaChangeIsACommitOnTheWholeTable() {
    assertThat(a.attempt("select * from fresh").sqlState()).isEqualTo("42P01");
    b.run("create table fresh (k int primary key)");
    assertThat(c.attempt("select missing from fresh").sqlState()).isEqualTo("42703");
    a.run("begin; insert into t values (7, 70)");
    b.run("truncate t");
    assertThat(a.attempt("commit").sqlState()).isEqualTo("40001");
    c.run("select v from t where k = 2");
    b.run("drop table fresh");
    assertThat(c.attempt("select missing from fresh").sqlState()).isEqualTo("42P01");
    assertNeeds(production.finish("it"), StampsTest::withoutReadStamps);
  }

  @Test
  void rowsOfATableWithoutAKeyComeBackTheSame() {
    a.run("create table log (v int)");
    a.run("begin; insert into log values (1), (1)");
    b.run("insert into log values (1), (2)");
    a.run("commit");
    c.run("insert into log values (3)");
    b.run("select v from log limit 2");
    c.run("delete from log where v = 2");
    production.finish("it").assertConsistent();
  }

  @Test
  void theClockSequencesAndTheTimeZoneAreGivenBack() {
    a.run("create table events (id serial primary key, at timestamptz default now())");
    b.run("set timezone = 'Asia/Tokyo'");
    for (Client client : List.of(a, b, c, b, a)) {
      client.run(
          "insert into events values (default, default), (default, default) returning id, at");
      client.run("select nextval('events_id_seq'), current_timestamp");
    }
    assertThat(b.run("select now()").getFirst()).endsWith("+09");
    production.finish("it").assertConsistent();
  }

  @Test
  void plainStatementsHaveNoContext() {
    a.run(
        "begin; set application_name = 'x'; select v from t where k = 1; update t set v = 0;"
            + " commit");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[READ WRITE COMMIT]");
    assertThat(replays.requests.subList(0, 2))
        .allSatisfy(request -> assertThat(request.call().context()).isEmpty());
    assertThat(replays.requests.getFirst().call().statement().text())
        .isEqualTo("select v from t where k = $1");
  }

  @Test
  void rowsAreAMultisetExceptAsFarAsOrderByDefinesTheirOrder() {
    a.run("select v from t");
    a.run("select v from t order by v");
    a.run("select v from t order by v desc");
    a.run("select v from t order by k * 0");
    HostileReplays replays = production.finish("it");
    HostileReplays.Verdict reversed =
        replays.replay(0, "", store -> production.run(store, "update t set v = 40 - v"));
    assertThat(reversed.mismatches()).isEmpty();
    assertThat(replays.requests.get(1).outcome().digest())
        .isNotEqualTo(replays.requests.get(2).outcome().digest());
  }

  @Test
  void aFailedStatementFailsAgainAndAbortsItsTransaction() {
    b.run("insert into t values (4, 40)");
    a.run("begin; update t set v = 0 where k = 1");
    assertThat(a.attempt("insert into t values (4, 41)").sqlState()).isEqualTo("23505");
    assertThat(a.attempt("select 1").sqlState()).isEqualTo("25P02");
    assertThat(a.attempt("commit").tags()).containsExactly("ROLLBACK");
    assertThat(c.attempt("insert into t values (4, 42)").sqlState()).isEqualTo("23505");
    assertThat(c.attempt("selec 1").sqlState()).isEqualTo("42601");
    b.run("delete from t where k = 4");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline())
        .isEqualTo("[WRITE COMMIT] [WRITE WRITE READ ROLLBACK] [WRITE] [READ] [WRITE COMMIT]");
    replays.assertConsistent();
  }

  @Test
  void aParseThatNeedsTheCatalogFailsAgain() {
    var parse = new Frontend.Parse("s", "select v from fresh where k = $1", List.of());
    a.run("begin; update t set v = 0 where k = 1");
    assertThat(a.pipeline(parse).sqlState()).isEqualTo("42P01");
    b.run("create table fresh (k int primary key, v int)");
    a.run("commit");
    assertThat(a.pipeline(parse).error()).isEmpty();
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE READ [WRITE ROLLBACK] COMMIT]");
    replays.assertConsistent();
  }

  @Test
  void aSnapshotThatAParseTookIsTheTransactions() {
    a.run("begin");
    a.pipeline(new Frontend.Parse("s", "select v from t where k = $1", List.of()));
    b.run("update t set v = 11 where k = 1");
    c.run("select 1");
    assertThat(a.pipeline(WireClient.bind("", "s", 1), new Frontend.Execute("", 0)).rows())
        .containsExactly("10");
    production.finish("it").assertConsistent();
  }

  @Test
  void anErrorOutsideAnyStatementAbortsTheReplayedTransactionToo() {
    a.run("begin; update t set v = 0 where k = 1");
    assertThat(a.pipeline(new Frontend.Execute("nothing", 0)).sqlState()).isEqualTo("34000");
    assertThat(a.attempt("select 1").sqlState()).isEqualTo("25P02");
    a.run("commit");
    c.run("begin read only");
    assertThat(c.attempt("delete from t").sqlState()).isEqualTo("25006");
    assertThat(c.attempt("select 1").sqlState()).isEqualTo("25P02");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline())
        .isEqualTo("[WRITE AUXILIARY! READ ROLLBACK] [WRITE! READ ROLLBACK]");
    replays.assertConsistent();
  }

  @Test
  void aSlowUpdateThatWasCancelledHasNoEffectOnAFasterDatabase() {
    CompletableFuture<Done> held = production.view(0).reads.holdAnswers();
    CompletableFuture<WireClient.Reply> slow = a.wire.query("update t set v = 0");
    production.settle();
    production.cancel(0, a.wire.cancelRequest());
    assertThat(sim.await(slow).sqlState()).isEqualTo("57014");
    held.complete(Done.DONE);
    assertThat(a.run("select sum(v) from t")).containsExactly("60");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE!] [READ]");
    replays.assertConsistent();
    assertThat(production.view(0).openSnapshots).isZero();
  }

  @Test
  void anUnreachableStoreIsNoResult() {
    a.run("begin; update t set v = 0 where k = 1");
    production.view(0).reads.calls = unreachable();
    production.view(0).snapshots.calls = unreachable();
    assertThat(a.attempt("select v from t where k = 2").sqlState()).isEqualTo("58000");
    assertThat(c.attempt("select v from t where k = 2").sqlState()).isEqualTo("58000");
    a.run("commit");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE READ! [READ!] ROLLBACK]");
    replays.assertConsistent();
  }

  @Test
  void aDroppedClientRollsBack() {
    a.run("begin; update t set v = 0 where k = 1");
    a.drop();
    b.run("select v from t where k = 1");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE ROLLBACK] [READ]");
    replays.assertConsistent();
    assertThat(production.view(0).openSnapshots).isZero();
  }

  @Test
  void aClientThatDropsDuringItsCommitHasCommitted() {
    CompletableFuture<Done> held = production.view(0).commits.holdAnswers();
    a.wire.query("begin; update t set v = 0 where k = 1; commit; begin; delete from t");
    production.settle();
    a.drop();
    held.complete(Done.DONE);
    assertThat(b.run("select v from t where k = 1")).containsExactly("0");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).isEqualTo("[WRITE COMMIT] [READ]");
    replays.assertConsistent();
    assertThat(production.view(0).openSnapshots).isZero();
  }

  @Test
  void aCommitOfUnknownOutcomeIsAGap() {
    production.view(0).commits.answers = unreachable();
    assertThat(a.attempt("update t set v = 0").sqlState()).isEqualTo("40003");
    assertThat(production.stop("it").gaps())
        .singleElement()
        .extracting(Gap::cause)
        .asString()
        .contains("a commit took effect without");
  }

  @Test
  void aCopyIsReplayedInPiecesAndAnAbandonedOneIsNot() {
    String rows =
        IntStream.range(0, 60_000)
            .mapToObj(k -> k + "\t" + (k % 2 == 0 ? "\\N" : k) + "\n")
            .collect(joining());
    assertThat(copy(a, "u", rows, Frontend.Signal.COPY_DONE).tags()).containsExactly("COPY 60000");
    assertThat(b.run("select count(*), count(v) from u")).containsExactly("60000|30000");
    assertThat(copy(b, "u", "-1\t1\n", new Frontend.CopyFail("no more")).sqlState())
        .isEqualTo("57014");
    assertThat(copy(b, "u", "-2\t1\n" + rows, Frontend.Signal.COPY_DONE).sqlState())
        .isEqualTo("23505");
    assertThat(c.run("select count(*) from u")).containsExactly("60000");
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline())
        .startsWith("[AUXILIARY AUXILIARY WRITE COMMIT] [READ] [WRITE!] [");
    assertThat(replays.requests)
        .allSatisfy(
            request -> {
              assertThat(request.touches().size()).isLessThanOrEqualTo(StoreFootprint.MAX_TOUCHES);
              assertThat(request.call().context().length).isLessThan(Context.PIECE_BYTES + 100);
            });
    replays.assertConsistent(4);
  }

  @Test
  void aRegressionThatChangesHowStatementsEndStillGivesEveryStepAnOutcome() {
    a.run("begin; insert into t values (4, 40); select v from t where k = 4; commit");
    assertThat(b.attempt("begin; insert into t values (1, 0)").sqlState()).isEqualTo("23505");
    b.attempt("delete from t");
    b.run("commit");
    HostileReplays.Verdict verdict =
        production
            .finish("it")
            .replay(
                0, "", store -> production.run(store, "update t set k = 4, v = 40 where k = 1"));
    assertThat(verdict.mismatches())
        .containsExactlyInAnyOrder(
            "1 insert into t values ($1, $2): 23505/0, not /1",
            "2 select v from t where k = $1: 25P02/0, not /1",
            "3 COMMIT: 25P02/0, not /0",
            "4 insert into t values ($1, $2): /1, not 23505/0");
    assertThat(verdict.differentTables()).containsExactly("t");
  }

  @Test
  void aCommitThatLostAndWinsAfterARegressionIsReportedAndWritesNothing() {
    a.run("begin; update t set v = 0 where k = 1");
    b.run("update t set v = 11 where k = 1 and v = 10");
    assertThat(a.attempt("commit").sqlState()).isEqualTo("40001");
    c.run("select v from t where k = 1");
    HostileReplays replays = production.finish("it");
    for (int order = 0; order < 20; order++) {
      HostileReplays.Verdict verdict =
          replays.replay(
              order, "", store -> production.run(store, "update t set v = 11 where k = 1"));
      assertThat(verdict.mismatches())
          .hasSize(2)
          .anyMatch(mismatch -> mismatch.endsWith("COMMIT: /0, not 40001/0"));
      assertThat(verdict.differentTables()).isEmpty();
    }
  }

  @Test
  void rowsThatOnlyARegressionWritesNeverReachOtherSessions() {
    a.run("update t set v = 0 where k = 1 and v = 11");
    c.run("select count(*) from t where k = 1 and v = 0");
    a.run("insert into u values (1, 1)");
    HostileReplays replays = production.finish("it");
    for (int order = 0; order < 20; order++) {
      HostileReplays.Verdict verdict =
          replays.replay(
              order, "", store -> production.run(store, "update t set v = 11 where k = 1"));
      assertThat(verdict.mismatches())
          .satisfiesExactly(
              update -> assertThat(update).endsWith("/1, not /0"),
              commit -> assertThat(commit).endsWith("COMMIT: 40000/0, not /0"));
      assertThat(verdict.differentTables()).containsExactly("t");
    }
  }

  @Test
  void rowsThatSwapTheirHiddenSortKeysAreAMismatch() {
    a.run("select k from t order by v");
    a.run("copy (select k from t order by -v limit 3) to stdout");
    a.run("select k from t order by v * 0");
    HostileReplays replays = production.finish("it");
    replays.assertConsistent(2);
    assertThat(mismatchesAfter(replays, "update t set v = 40 - v")).hasSize(2);
  }

  @Test
  void aLimitIsExactWithAndWithoutAnOrder() {
    a.run("select k from t limit 2");
    a.run("select k from t order by v * 0 limit 2");
    a.run("select k from t order by v limit 1 offset 1");
    HostileReplays replays = production.finish("it");
    assertThat(replays.requests).allMatch(request -> request.check() == Request.Check.EXACT);
    assertThat(mismatchesAfter(replays, "update t set k = 4 where k = 2")).hasSize(3);
  }

  @Test
  void aTransactionThatWritesAsManyOtherRowsIsReportedAndWritesNothing() {
    a.run("update t set v = v + 1 where v = 10");
    c.run("select count(*) from t where k = 2 and v = 11");
    b.run("update t set v = 0 where k = 2");
    assertThat(mismatchesAfter(production.finish("it"), "update t set v = 30 - v where k < 3"))
        .containsExactly("2 COMMIT: 40000/0, not /0");
  }

  @Test
  void aRowThatMovesToAnotherKeyIsReportedWhetherOrNotThatKeyIsFree() {
    a.run("update t set k = v where k = 1");
    assertThat(a.attempt("update t set k = v / 10 + 1 where k = 2").sqlState()).isEqualTo("23505");
    b.run("insert into t values (50, 0), (6, 0)");
    assertThat(mismatchesAfter(production.finish("it"), "update t set v = 50"))
        .containsExactly(
            "1 update t set k = v where k = $1: 40000/0, not /1",
            "2 COMMIT: 25P02/0, not /0",
            "3 update t set k = v / $1 + $2 where k = $3: 40000/0, not 23505/0");
  }

  @Test
  void aLimitThatScansPastItsStampIsReportedWhateverItFindsThere() {
    a.run("select v from t limit 1");
    b.run("update t set v = 10 where k = 2");
    assertThat(mismatchesAfter(production.finish("it"), "delete from t where k = 1")).hasSize(1);
  }

  @Test
  void statementsThatProductionNeverRanStayUnrunWhenTheFailureBeforeThemIsGone() {
    a.run("begin");
    a.attempt("insert into t values (1, 0)");
    a.attempt("insert into u values (1, 1)");
    a.attempt("select 1");
    b.run("insert into u values (1, 1)");
    assertThat(mismatchesAfter(production.finish("it"), "delete from t where k = 1")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select 1 / (v - 10) from t limit 1",
        "update t set k = 2 + 0 / (v - 10) where k = 1",
        "insert into t values (1, 0) on conflict (k) do update set k = 2 + 0 / (t.v - 10)"
      })
  void aStatementThatFailedPartWayAndNowGetsFurtherHasOneResult(String statement) {
    assertThat(a.attempt(statement).sqlState()).isEqualTo("22012");
    b.run("update t set v = 10 where k = 2");
    b.run("delete from t where k = 2");
    String change =
        statement.startsWith("select")
            ? "delete from t where k = 1"
            : "update t set v = 9 where k = 1";
    assertThat(mismatchesAfter(production.finish("it"), change)).hasSize(1);
  }

  @Test
  void aScanThatFailedBeforeItsLastKeysHasOneResult() {
    String keys = IntStream.rangeClosed(-1022, 2).mapToObj(k -> "" + k).collect(joining(", "));
    assertThat(a.attempt("select 1 / (v - 10) from t where k in (" + keys + ")").sqlState())
        .isEqualTo("22012");
    b.run("update t set v = 10 where k = 2");
    assertThat(mismatchesAfter(production.finish("it"), "delete from t where k = 1")).hasSize(1);
  }

  @Test
  void aCopyThatFailedBeforeItsLastRowsHasOneResult() {
    String rows = IntStream.range(-1022, 2).mapToObj(k -> k + "\t0\n").collect(joining());
    assertThat(copy(a, "t", rows + "4\t0\n", Frontend.Signal.COPY_DONE).sqlState())
        .isEqualTo("23505");
    b.run("insert into t values (4, 40)");
    assertThat(mismatchesAfter(production.finish("it"), "delete from t where k = 1")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update t set k = 4 where k = 1 and v = 11",
        "insert into t values (1, 0) on conflict (k) do update set k = 4 where t.v = 11"
      })
  void aKeyUpdateThatMovedNoRowAndNowDoesHasOneResult(String statement) {
    a.run(statement);
    b.run("insert into t values (4, 40)");
    assertThat(mismatchesAfter(production.finish("it"), "update t set v = 11 where k = 1"))
        .hasSize(2);
  }

  /** Which error it gets depends on the order. */
  @Test
  void aKeyUpdateThatMovesARowElsewhereAndThenFailsIsAMismatchInEveryOrder() {
    a.run("update t set k = v * 10 where k in (1, 2)");
    b.run("insert into t values (110, 0)");
    HostileReplays replays = production.finish("it");
    replays.assertConsistent();
    String change =
        "insert into t values (1, 11), (2, null) on conflict (k) do update set v = excluded.v";
    for (int order = 0; order < 20; order++) {
      var verdict = replays.replay(order, "", store -> production.run(store, change));
      assertThat(verdict.mismatches()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop table", "truncate"})
  void aSchemaChangeThatFailedOnItsFirstTableHasOneResult(String command) {
    assertThat(a.attempt(command + " gone, later").sqlState()).isEqualTo("42P01");
    b.run("create table later (k int primary key)");
    assertThat(mismatchesAfter(production.finish("it"), "create table gone (k int primary key)"))
        .isEmpty();
  }

  @Test
  void aStatementThatFailedWithAllItsKeysKnownReadsOnlyThose() {
    a.attempt("insert into t values (1, 0)");
    a.attempt("select 1 / (v - 10) from t where k = 1");
    assertThat(production.finish("it").requests)
        .hasSize(2)
        .flatExtracting(Request::touches)
        .allMatch(touch -> touch.low() == touch.high());
  }

  /** What a change to the base causes, which must be the same in every order of replay. */
  private List<String> mismatchesAfter(HostileReplays replays, String change) {
    List<List<String>> found =
        IntStream.range(0, 20)
            .mapToObj(order -> replays.replay(order, "", store -> production.run(store, change)))
            .map(verdict -> verdict.mismatches().stream().sorted().toList())
            .distinct()
            .toList();
    assertThat(found).hasSize(1);
    return found.getFirst();
  }

  /** Sends the data in messages that end in the middle of rows. */
  private WireClient.Reply copy(Client client, String table, String rows, Frontend end) {
    assertThat(client.attempt("copy " + table + " from stdin").types()).isEqualTo("G");
    byte[] data = rows.getBytes(UTF_8);
    for (int at = 0; at < data.length; at += 4099) {
      client.wire.wire.send(
          new Frontend.CopyData(Arrays.copyOfRange(data, at, Math.min(data.length, at + 4099))));
    }
    return sim.await(client.wire.send(end));
  }

  /**
   * The replay is consistent, and with weaker stamps it is not: so the history does hold its trap.
   */
  private static void assertNeeds(HostileReplays replays, Function<Request, List<Touch>> weaker) {
    replays.assertConsistent();
    replays.restamp(weaker);
    assertThat(
            IntStream.range(0, 100)
                .anyMatch(order -> !replays.replay(2L * order, "", _ -> {}).consistent()))
        .isTrue();
  }

  private static List<Touch> withoutReadStamps(Request request) {
    return request.kind() == Request.Kind.READ ? List.of() : request.touches();
  }

  private static CompletableFuture<Done> unreachable() {
    return failedFuture(Failure.unreachable("no answer in time"));
  }
}
