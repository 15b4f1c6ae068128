package reprise.store.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Replays;
import reprise.report.Mismatch;
import reprise.report.Reports;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.Shape;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.store.backend.request.Context;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Random histories, cut at random and replayed slice by slice on a whole simulated cluster. */
class SlicesTest {
  /** The transactions that a cut is aimed at, beside those that it hits by chance. */
  private static final Map<String, Predicate<Transaction>> AIMS =
      Map.of(
          "a commit", Transaction::wrote,
          "a lost conflict", it -> it.end().outcome().sqlState().equals("40001"),
          "a schema change", it -> it.wrote() && it.has(SlicesTest::changesSchema),
          "a time zone", it -> it.has(one -> Context.decode(one.call().context()).zone() != null));

  private static History longHistory;

  @BeforeAll
  static void captureALongHistory() {
    longHistory = new History(1, 2000);
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("histories", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void slicesJudgeEachRequestOnceAndAsAWholeRunDoes(long seed) {
    var history = new History(seed, 600);
    Counts whole = history.run(null, "").result.counts();
    Counts sliced = Counts.ZERO;
    for (Slice slice : history.randomSlices()) {
      RunResult result = history.run(slice, "").result;
      assertClean(slice, result);
      assertThat(result.counts().requests()).as("%s", slice).isEqualTo(history.countIn(slice));
      sliced = sliced.plus(result.counts());
    }
    assertThat(sliced).isEqualTo(whole);
  }

  /** A stretch with no difference is consistent, unless it has nothing to compare. */
  private static void assertClean(Slice slice, RunResult result) {
    boolean empty = result.counts().requests() == result.counts().interrupted();
    assertThat(result.verdict())
        .as("%s: %s", slice, result)
        .isEqualTo(empty ? Verdict.INCONCLUSIVE : Verdict.CONSISTENT);
    assertThat(result.finalState()).isEqualTo(RunResult.FinalState.EQUAL);
    assertThat(result.reason().startsWith("the stretch has no request")).isEqualTo(empty);
  }

  /** Gateways with next to no heap keep no row changes, as those of earlier releases. */
  @Test
  void aCaptureWithoutRowChangesGetsThemFromAConsistentReplay() {
    var history = new History(3, 1500, 16);
    List<Slice> slices = history.randomSlices();
    assertThat(history.run(null, "lost-write").result.verdict()).isEqualTo(Verdict.REGRESSIONS);
    assertThatThrownBy(() -> history.run(slices.getLast(), ""))
        .hasMessageContaining("no row changes");
    assertThat(history.run(null, "").result.verdict()).isEqualTo(Verdict.CONSISTENT);
    slices.forEach(it -> assertClean(it, history.run(it, "").result));
  }

  @Test
  void historiesHoldAllThatCutsAreAimedAt() {
    AIMS.forEach((name, aim) -> assertThat(longHistory.spanning(aim)).as(name).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale-read", "lost-write", "phantom"})
  void aPlantedFaultIsCaughtWholeAndSlicedAndSeenAgainByItsCommand(String fault) {
    History history = longHistory;
    assertThat(history.run(null, fault).result.verdict()).isEqualTo(Verdict.REGRESSIONS);
    List<Slice> slices = history.randomSlices();
    List<Run> sliced = slices.stream().map(it -> history.run(it, fault)).toList();
    assertThat(sliced.stream().map(run -> run.result.verdict()))
        .contains(Verdict.REGRESSIONS)
        .isSubsetOf(Verdict.REGRESSIONS, Verdict.CONSISTENT);

    List<Mismatch> causes =
        sliced.stream()
            .flatMap(run -> run.mismatches.stream())
            .filter(it -> it.cause() == it.request())
            .toList();
    causes.forEach(it -> assertThat(sliceOf(it).from()).isLessThanOrEqualTo(it.path().getFirst()));
    // One whose path lies within its slice starts from the same rows again.
    Mismatch cause =
        causes.stream()
            .filter(
                it ->
                    slices.stream()
                        .anyMatch(
                            slice ->
                                slice.from() == sliceOf(it).from()
                                    && slice.until() >= it.request()))
            .toList()
            .getLast();
    assertThat(cause.command()).endsWith("--inject " + fault);
    assertThat(history.run(sliceOf(cause), fault).mismatches)
        .extracting(Mismatch::request, Mismatch::actual)
        .contains(tuple(cause.request(), cause.actual()));
  }

  private static Slice sliceOf(Mismatch cause) {
    List<String> words = List.of(cause.command().split(" ", -1));
    return new Slice(
        Long.parseLong(words.get(words.indexOf("--from") + 1)),
        Long.parseLong(words.get(words.indexOf("--until") + 1)));
  }

  /** The slice is one statement, so its commit comes after the cut and nothing reads its rows. */
  @Test
  void aWriteThatIsLostAfterTheCutIsFoundByReadingItBack() {
    Transaction loser =
        longHistory.spanning(it -> it.wrote() && longHistory.losesARow(it.last())).getFirst();
    Run caught = longHistory.run(new Slice(loser.first(), loser.first()), "lost-write");
    assertThat(caught.result.verdict()).isEqualTo(Verdict.REGRESSIONS);
    assertThat(caught.result.finalState()).isEqualTo(RunResult.FinalState.EQUAL);
    assertThat(caught.mismatches)
        .extracting(Mismatch::request, it -> it.actual().sqlState())
        .containsExactly(tuple(loser.last(), "XX001"));
  }

  @RepeatedTest(3)
  void oneSliceOfManyLeavesTheDatabaseAtItsCut() {
    History history = longHistory;
    Transaction open = history.pick(history.spanning(Transaction::wrote));
    var slice = new Slice(open.first(), open.last() - 1);
    List<Cut> cuts = history.cuts(slice.cuts());

    RunResult result =
        history.sim.await(
            history.replays.startSlice(history.capture, history.info(slice, ""), cuts));

    assertThat(result.verdict()).isEqualTo(Verdict.CONSISTENT);
    assertThat(history.sim.await(((Slicer.Rewinding) history.database.slicer()).digests()))
        .isEqualTo(cuts.getLast().digests());
  }

  /** The cut that is restored lacks the last commit before it. */
  @RepeatedTest(3)
  void aWrongStartingStateIsInconclusive() {
    History history = longHistory;
    long end = history.plan.requests();
    List<Transaction> inserts =
        history.spanning(
            it ->
                it.wrote()
                    && it.last() < end
                    && it.has(one -> one.call().statement().text().contains("into events")));
    long commit = history.pick(inserts).last();
    var slice = new Slice(commit + 1, end);
    List<Cut> cuts = history.cuts(List.of(commit, commit + 1, end + 1));
    Cut right = cuts.get(1);
    var wrong =
        new Cut(right.position(), cuts.getFirst().lastCommit(), right.digests(), right.emptied());

    RunResult result =
        history.sim.await(
            history.replays.startSlice(
                history.capture, history.info(slice, ""), List.of(wrong, cuts.getLast())));

    assertThat(result.verdict()).as("%s", result).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.reason()).contains("events");
    assertThat(result.counts()).isEqualTo(Counts.ZERO);
  }

  private static boolean changesSchema(Request request) {
    return !request.outcome().failed()
        && request.call().statement().text().matches("(?s)(create|drop|alter|truncate) .*");
  }

  private record Run(RunResult result, List<Mismatch> mismatches) {}

  private record Transaction(List<Long> ids, List<Request> requests) {
    long first() {
      return ids.getFirst();
    }

    long last() {
      return ids.getLast();
    }

    Request end() {
      return requests.getLast();
    }

    boolean wrote() {
      return end().key().minor() == 0;
    }

    boolean has(Predicate<Request> test) {
      return requests.stream().anyMatch(test);
    }
  }

  /** One seed's cluster, with a capture and its plan. */
  private static final class History {
    final Simulation sim;
    final Manifest capture;
    final Plan plan;
    final TestDatabase database;
    final Replays replays;
    private final Reports reports;
    private final List<Transaction> transactions = new ArrayList<>();
    private final RowChanges changes;
    private int runs;

    History(long seed, int millis) {
      this(seed, millis, 8L << 30);
    }

    History(long seed, int millis, long gatewayHeapBytes) {
      sim = new Simulation(seed);
      var nodes = new SimCluster(sim, Shape.DEFAULT);
      nodes.bootAll();
      Cluster cluster = nodes.cluster();
      for (Node gateway : cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION)) {
        nodes.machine(gateway).setHeap(gatewayHeapBytes);
      }
      Env env = sim.client("user");
      Vault vault = Vaults.connect(env, cluster);
      var captures = new Captures(env, vault);
      capture = ClusterHistoriesTest.capture(nodes, env, captures, millis);
      var options = new Planning.Options(0, 1 + sim.random().nextInt(7), Plan.Granularity.ROW);
      plan = sim.await(Planning.build(env, cluster, vault, capture, options, Progress.NONE));
      database = StoreBackend.testDatabase(env, cluster);
      replays = new Replays(env, cluster, vault, database, Progress.NONE);
      reports = new Reports(env, cluster, vault);
      changes = new RowChanges(env, vault);
      var requests = new ArrayList<Request>();
      sim.await(captures.read(capture, (_, batch) -> completedFuture(requests.addAll(batch))));
      var latest = new HashMap<Long, Transaction>();
      for (int i = 0; i < requests.size(); i++) {
        Request request = requests.get(i);
        if (request.opens()) {
          transactions.add(new Transaction(new ArrayList<>(), new ArrayList<>()));
          latest.put(request.session(), transactions.getLast());
        }
        latest.get(request.session()).ids.add(i + 1L);
        latest.get(request.session()).requests.add(request);
      }
    }

    /** Those of more than one request, so that a cut can fall inside. */
    List<Transaction> spanning(Predicate<Transaction> test) {
      return transactions.stream().filter(it -> it.ids.size() > 1).filter(test).toList();
    }

    <T> T pick(List<T> choices) {
      return choices.get(sim.random().nextInt(choices.size()));
    }

    List<Slice> randomSlices() {
      long end = plan.requests() + 1;
      var cuts = new TreeSet<>(List.of(1L, end));
      sim.random().longs(2, 1, end).forEach(cuts::add);
      for (String aim : new TreeSet<>(AIMS.keySet())) {
        List<Transaction> targets = spanning(AIMS.get(aim));
        if (!targets.isEmpty()) {
          Transaction target = pick(targets);
          cuts.add(sim.random().nextLong(target.first(), target.last()) + 1);
        }
      }
      return cuts.headSet(end).stream()
          .map(from -> new Slice(from, cuts.higher(from) - 1))
          .toList();
    }

    List<Cut> cuts(List<Long> positions) {
      return sim.await(database.slicer().cuts(capture, positions, Progress.NONE));
    }

    /** Whether {@code --inject lost-write} drops one of the rows that this commit stores. */
    boolean losesARow(long commit) {
      WriteSet writes =
          KvCodecs.WRITES.decode(
              sim.await(changes.between(capture, commit, commit + 1)).get(commit));
      var store = new MemoryStore();
      var ticket = new Ticket(store.beginAttempt("run", true, "lost-write").join(), commit);
      store.commit(store.snapshot().join(), writes, ticket).join();
      long stored =
          store.digests(store.snapshot().join()).join().tables().values().stream()
              .mapToLong(TableDigests.Digest::rows)
              .sum();
      return stored
          < writes.tables().stream()
              .flatMap(table -> table.changes().stream())
              .filter(change -> change.value() != null)
              .count();
    }

    long countIn(Slice slice) {
      return transactions.stream()
          .filter(it -> slice.from() <= it.first() && it.first() <= slice.until())
          .flatMap(it -> it.requests.stream())
          .filter(request -> request.kind() != Request.Kind.AUXILIARY)
          .count();
    }

    RunInfo info(Slice slice, String fault) {
      return new RunInfo(
              "run-" + ++runs, capture.name(), plan, Instant.EPOCH, true, 0, false, false, fault, 0)
          .withSlice(slice);
    }

    /** Replays the whole capture if {@code slice} is null. */
    Run run(Slice slice, String fault) {
      RunInfo info = info(slice, fault);
      RunResult result = sim.await(replays.start(capture, info, Long.MAX_VALUE));
      var mismatches = new ArrayList<Mismatch>();
      sim.await(reports.mismatches(info.run(), true, it -> it, mismatches::add));
      return new Run(result, mismatches);
    }
  }
}
