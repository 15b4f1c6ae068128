package reprise.store.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.format.Plan;
import reprise.plan.format.Step;
import reprise.plan.read.Plans;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.ReplayBackend;
import reprise.replay.RowChanges;
import reprise.replay.TestDatabase;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.store.backend.replay.StoreReplay;
import reprise.store.backend.replay.TestStore;
import reprise.store.kv.MemoryStore;
import reprise.store.sql.table.Memory;

/** Replays one capture on fresh in-memory stores, in orders that only the graph restrains. */
final class HostileReplays {
  final Manifest capture;
  long memoryBytes = Long.MAX_VALUE;
  final List<Request> requests = new ArrayList<>();

  private final Simulation sim;
  private final Env env;
  private final Captures captures;

  /** For each request, the indexes of those that it must follow. */
  private List<int[]> predecessors;

  record Verdict(List<String> mismatches, List<String> differentTables) {
    boolean consistent() {
      return mismatches.isEmpty() && differentTables.isEmpty();
    }
  }

  HostileReplays(Simulation sim, Env env, Captures captures, Manifest capture) {
    assertThat(capture.gaps()).isEmpty();
    this.sim = sim;
    this.env = env;
    this.captures = captures;
    this.capture = capture;
    sim.await(captures.read(capture, (_, batch) -> completedFuture(requests.addAll(batch))));
    checkOrder();
  }

  /** The requests as in "READ[ WRITE COMMIT]": a bracket marks one that opens or closes. */
  String outline() {
    return requests.stream()
        .map(
            request ->
                (request.opens() ? "[" : "")
                    + request.kind()
                    + (request.check() == Request.Check.INTERRUPTED ? "!" : "")
                    + (request.closes() ? "]" : ""))
        .collect(Collectors.joining(" "));
  }

  void assertConsistent() {
    assertConsistent(30);
  }

  void assertConsistent(int orders) {
    for (int order = 0; order < orders; order++) {
      assertThat(replay(order, "", _ -> {}))
          .as("%s, order %d", sim, order)
          .isEqualTo(new Verdict(List.of(), List.of()));
    }
  }

  /**
   * A store that has run the requests one by one must be at each cut as it passes it. Another is
   * restored to the cuts in any order, from the base or by net changes.
   */
  void assertCutsHold(int count, boolean tinyHeap) {
    Env worker = sim.client("worker of " + capture.name());
    if (tinyHeap) {
      sim.machine("worker of " + capture.name()).setHeap(2048);
    }
    var database = new TestStore(worker, new MemoryStore("cut"), captures);
    List<Long> positions = sim.random().longs(count, 1, requests.size() + 2).boxed().toList();
    List<Cut> cuts = sim.await(database.slicer().cuts(capture, positions, Progress.NONE));
    var serial = new MemoryStore("serial");
    var passing = new TestStore(env, serial, captures);
    sim.await(passing.restore(capture, Progress.NONE));
    var backend =
        new StoreReplay(serial, Memory.ofHeap(), env, 1)
            .join(String.valueOf(sim.await(serial.beginAttempt("run", true, ""))));
    var sessions = new HashMap<Long, ReplayBackend.Session>();
    int next = 0;
    for (Cut cut : cuts.stream().sorted(Comparator.comparingLong(Cut::position)).toList()) {
      for (; next + 1 < cut.position(); next++) {
        Request request = requests.get(next);
        var session = sessions.computeIfAbsent(request.session(), backend::open);
        sim.await(session.execute(next + 1, work(request, false)));
      }
      assertThat(sim.await(passing.digests())).as("%s, %s", sim, cut).isEqualTo(cut.digests());
    }
    for (Cut cut : cuts) {
      sim.await(database.slicer().startingAt(cut, cuts).restore(capture, Progress.NONE));
      assertThat(sim.await(database.digests())).as("%s, %s", sim, cut).isEqualTo(cut.digests());
    }
    long from = positions.getFirst();
    var changes = new RowChanges(env, captures.vault());
    assertThat(sim.await(changes.between(capture, from, from + 100)).keySet())
        .containsExactlyElementsOf(
            LongStream.range(from, Math.min(from + 100, requests.size() + 1))
                .filter(id -> requests.get((int) id - 1).key().minor() == 0)
                .boxed()
                .toList());
  }

  private static Step.Work work(Request request, boolean last) {
    return new Step.Work(
        request.kind(),
        request.opens(),
        request.closes(),
        last,
        request.startMicros(),
        request.call(),
        request.outcome(),
        request.check());
  }

  /** Orders the requests by other stamps, to show what goes wrong without the real ones. */
  void restamp(Function<Request, List<Touch>> stamp) {
    predecessors =
        byRule(
            requests.stream().map(request -> withTouches(request, stamp.apply(request))).toList());
  }

  private static Request withTouches(Request request, List<Touch> stamp) {
    return new Request(
        request.key(),
        request.session(),
        request.kind(),
        request.opens(),
        request.closes(),
        request.startMicros(),
        request.call(),
        stamp,
        request.reads(),
        request.outcome(),
        request.check());
  }

  /** Orders the requests by a plan's edges in place of the all-pairs rule. */
  void follow(Plans plans, Plan plan) {
    var sources = new HashMap<Long, List<Long>>();
    sim.await(
        plans.edges(
            plan, (from, to) -> sources.computeIfAbsent(to, _ -> new ArrayList<>()).add(from)));
    foldSnapshotNodes(sources);
    predecessors =
        LongStream.rangeClosed(1, requests.size())
            .mapToObj(id -> throughJoins(sources, id))
            .toList();
  }

  /** Requests run one at a time here, so a snapshot has been taken once its read has run. */
  private void foldSnapshotNodes(Map<Long, List<Long>> sources) {
    for (long id = 1; id <= requests.size(); id++) {
      if (requests.get((int) id - 1).snapshotNode()) {
        assertThat(sources.get(id)).hasSize(1).allMatch(node -> node > requests.size());
        List<Long> awaited = sources.put(sources.get(id).getFirst(), List.of(id));
        sources.put(id, awaited == null ? List.of() : awaited);
      }
    }
  }

  private int[] throughJoins(Map<Long, List<Long>> sources, long id) {
    var reached = new HashSet<Long>();
    for (var next = new ArrayDeque<>(List.of(id)); !next.isEmpty(); ) {
      for (long source : sources.getOrDefault(next.remove(), List.of())) {
        if (reached.add(source) && source > requests.size()) {
          next.add(source);
        }
      }
    }
    return reached.stream()
        .filter(source -> source <= requests.size())
        .mapToInt(source -> (int) (source - 1))
        .toArray();
  }

  /** {@code change} alters the test store between restore and replay. */
  Verdict replay(long order, String fault, Consumer<MemoryStore> change) {

    var store = new MemoryStore("test");
    var database = new TestStore(env, store, captures);
    sim.await(
        database.restore(capture, Progress.NONE).thenCompose(_ -> database.checkReady(capture)));
    change.accept(store);
    var backend = new StoreReplay(store, new Memory(memoryBytes), env, 1);
    var random = new Random(order);
    String attempt = String.valueOf(sim.await(store.beginAttempt("run", true, fault)));
    List<String> mismatches = run(backend.join(attempt), random);
    if (order % 2 == 1) {
      // A later attempt repeats every request. It must get the same answers, with no second effect.
      attempt =
          sim.await(
              database.beginAttempt(
                  capture, new NextAttempt("run", fault, attempt, 0, Futures::done)));
      assertThat(run(backend.join(attempt), random))
          .containsExactlyInAnyOrderElementsOf(mismatches);
    }
    TestDatabase.FinalState end = sim.await(database.finish(capture, "run", attempt));
    assertThat(end.foreignWrites()).isZero();
    return new Verdict(mismatches, capture.closing().digests().differences(end.digests()));
  }

  /** Each session gets a speed, from a wide range, so that some run as far ahead as they may. */
  private List<String> run(ReplayBackend.Sessions backend, Random random) {
    if (predecessors == null) {
      predecessors = byRule(requests);
    }
    var queues = new LinkedHashMap<Long, ArrayDeque<Integer>>();
    IntStream.range(0, requests.size())
        .forEach(
            i -> queues.computeIfAbsent(requests.get(i).session(), _ -> new ArrayDeque<>()).add(i));
    var slowness = new HashMap<Long, Double>();
    var sessions = new HashMap<Long, ReplayBackend.Session>();
    for (long session : queues.keySet()) {
      slowness.put(session, Math.pow(1000, random.nextDouble()));
      sessions.put(session, backend.open(session));
    }
    var done = new BitSet();
    var mismatches = new ArrayList<String>();
    while (!queues.isEmpty()) {
      long session = pick(queues, slowness, done, random);
      int index = queues.get(session).remove();
      boolean last = queues.get(session).isEmpty();
      Request request = requests.get(index);
      Outcome actual = sim.await(sessions.get(session).execute(index + 1, work(request, last)));
      if (!actual.sameResultAs(request.outcome())) {
        mismatches.add(
            "%d %s: %s/%d, not %s/%d"
                .formatted(
                    index + 1,
                    request.call().statement().text(),
                    actual.sqlState(),
                    actual.rowCount(),
                    request.outcome().sqlState(),
                    request.outcome().rowCount()));
      }
      done.set(index);
      if (last) {
        queues.remove(session);
        sessions.get(session).close();
      }
    }
    backend.close();
    return mismatches;
  }

  private long pick(
      Map<Long, ArrayDeque<Integer>> queues,
      Map<Long, Double> slowness,
      BitSet done,
      Random random) {
    long fastest = -1;
    double soonest = Double.MAX_VALUE;
    for (var queue : queues.entrySet()) {
      double time = slowness.get(queue.getKey()) * random.nextExponential();
      if (time < soonest
          && Arrays.stream(predecessors.get(queue.getValue().element())).allMatch(done::get)) {
        soonest = time;
        fastest = queue.getKey();
      }
    }
    return fastest;
  }

  private static List<int[]> byRule(List<Request> stamped) {
    int[] touching =
        IntStream.range(0, stamped.size())
            .filter(i -> !stamped.get(i).touches().isEmpty())
            .toArray();
    return IntStream.range(0, stamped.size())
        .mapToObj(
            later ->
                Arrays.stream(touching)
                    .takeWhile(earlier -> earlier < later)
                    .filter(earlier -> conflict(stamped.get(earlier), stamped.get(later)))
                    .toArray())
        .toList();
  }

  static boolean conflict(Request first, Request second) {
    for (Touch touch : first.touches()) {
      for (Touch other : second.touches()) {
        if (touch.conflictsWith(other)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Keys are unique, and in key order each session is a row of whole transactions. */
  private void checkOrder() {
    assertThat(requests.stream().map(Request::key).distinct().count()).isEqualTo(requests.size());
    var open = new HashSet<Long>();
    for (Request request : requests) {
      assertThat(open.add(request.session())).as("%s: %s", sim, request).isEqualTo(request.opens());
      if (request.closes()) {
        open.remove(request.session());
      }
    }
    assertThat(open).isEmpty();
  }
}
