package reprise.faults.check;

import static reprise.faults.check.Promise.OLD_ATTEMPTS_ARE_FENCED;
import static reprise.faults.check.Promise.PREDECESSORS_FINISH_FIRST;
import static reprise.faults.check.Promise.WRITES_APPLY_ONCE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import reprise.faults.check.Fact.Answer;
import reprise.faults.check.Fact.Captured;
import reprise.faults.check.Fact.Finished;
import reprise.faults.check.Fact.Ran;
import reprise.faults.check.Fact.Started;

/** What the test database was asked in one run, over all of its attempts. */
final class Executions {
  private final Contents capture;
  private final Graph graph;
  private final Fact.Stretch stretch;
  private final Set<Long> own = new HashSet<>();
  private final Set<Long> commits;
  private final List<Started> starts;
  private final List<Finished> finishes;
  private final Map<Long, Long> firstFinish = new HashMap<>();
  private final Map<Long, Long> firstSnapshot = new HashMap<>();
  private final Map<Long, List<Answer>> answers = new HashMap<>();

  private record Execution(long attempt, long request) {}

  /** An attempt belongs to the run during which it started its first request. */
  Executions(History history, Ran run, Contents capture, Graph graph) {
    this.capture = capture;
    this.graph = graph;
    stretch = run.stretch();
    commits = Set.copyOf(capture.commits.values());
    var openers = new HashMap<Long, Long>();
    for (Captured request : capture.requests) {
      if (request.opens()) {
        openers.put(request.session(), request.id());
      }
      long opener = openers.getOrDefault(request.session(), request.id());
      if (stretch.from() <= opener && opener <= stretch.until()) {
        own.add(request.id());
      }
    }
    Set<Long> attempts = new HashSet<>();
    history
        .all(Started.class, it -> isDuring(run, it.at()))
        .forEach(it -> attempts.add(it.attempt()));
    long earlier =
        history.all(Started.class, it -> it.at() < run.began()).stream()
            .mapToLong(Started::attempt)
            .max()
            .orElse(-1);
    attempts.removeIf(attempt -> attempt <= earlier);
    starts = history.all(Started.class, it -> attempts.contains(it.attempt()));
    finishes = history.all(Finished.class, it -> attempts.contains(it.attempt()));
    history
        .all(Fact.SnapshotTaken.class, it -> attempts.contains(it.attempt()))
        .forEach(it -> firstSnapshot.merge(it.request(), it.at(), Math::min));
    for (Finished finish : finishes) {
      firstFinish.merge(finish.request(), finish.at(), Math::min);
      if (isDuring(run, finish.at())) {
        answers.computeIfAbsent(finish.request(), _ -> new ArrayList<>()).add(finish.answer());
      }
    }
  }

  /** The requests that the run was to judge. */
  List<Captured> ownRequests() {
    return capture.requests.stream().filter(it -> own.contains(it.id())).toList();
  }

  /** Whether the run must have left a commit's rows, whoever judged it. */
  boolean reaches(long commit) {
    return commit <= stretch.until() || own.contains(commit);
  }

  /** One answer for each attempt that ran the request. */
  List<Answer> answers(long request) {
    return answers.getOrDefault(request, List.of());
  }

  /**
   * Writes that affected more rows than in production, and so some that the plan does not order.
   */
  List<Long> grownWrites() {
    return capture.requests.stream()
        .filter(it -> it.kind().equals("write"))
        .filter(
            it ->
                answers(it.id()).stream().anyMatch(got -> got.rowCount() > it.answer().rowCount()))
        .map(Captured::id)
        .limit(5)
        .toList();
  }

  void check(Violations found) {
    var startedAt = new HashMap<Execution, Long>();
    var joins = new HashMap<Long, Long>();
    var attemptBegan = new TreeMap<Long, Long>();
    for (Started start : starts) {
      long request = start.request();
      found.require(
          startedAt.put(new Execution(start.attempt(), request), start.at()) == null,
          WRITES_APPLY_ONCE,
          "request %s ran twice in attempt %s",
          request,
          start.attempt());
      found.require(
          own.contains(request)
              || (request >= stretch.from() && capture.request(request).kind().equals("commit")),
          WRITES_APPLY_ONCE,
          "request %s ran, and is not in %s",
          request,
          stretch);
      attemptBegan.merge(start.attempt(), start.at(), Math::min);
      for (List<Long> predecessors :
          List.of(graph.planned(graph.start(request)), graph.observed(request))) {
        for (long predecessor : predecessors) {
          found.require(
              !capture.before(start.at(), finishOf(predecessor, joins)),
              PREDECESSORS_FINISH_FIRST,
              "request %s started in attempt %s before %s had finished",
              request,
              start.attempt(),
              predecessor);
        }
      }
    }
    for (Captured request : capture.requests) {
      long id = request.id();
      boolean due =
          own.contains(id) || (commits.contains(id) && id >= stretch.from() && reaches(id));
      found.require(
          !due || !answers(id).isEmpty(), WRITES_APPLY_ONCE, "%s never finished", request);
    }
    checkFencing(startedAt, attemptBegan, found);
  }

  /** Once a later attempt is at work, an earlier one gets no snapshot and commits nothing. */
  private void checkFencing(
      Map<Execution, Long> startedAt, NavigableMap<Long, Long> attemptBegan, Violations found) {
    Set<Long> fenced = new HashSet<>(commits);
    fenced.addAll(capture.openers.values());
    for (Finished finish : finishes) {
      var successor = attemptBegan.higherEntry(finish.attempt());
      long started = startedAt.get(new Execution(finish.attempt(), finish.request()));
      found.require(
          successor == null
              || !capture.before(successor.getValue(), started)
              || !fenced.contains(finish.request())
              || !finish.answer().sqlState().isEmpty(),
          OLD_ATTEMPTS_ARE_FENCED,
          "attempt %s ran request %s after a later attempt had begun",
          finish.attempt(),
          finish.request());
    }
  }

  /** A join node, or a request of another slice that has no rows to apply. */
  private boolean onlyOrders(long nodeOrSnapshot) {
    long node = graph.readerOf(nodeOrSnapshot);
    return graph.isJoin(node)
        || (node >= stretch.from()
            && !own.contains(node)
            && !commits.contains(node)
            && !firstFinish.containsKey(node));
  }

  /** What only orders finishes with the last of its predecessors. Chains of those can be long. */
  private long finishOf(long node, Map<Long, Long> joins) {
    if (!onlyOrders(node)) {
      long request = graph.readerOf(node);
      long finish = request < stretch.from() ? 0 : firstFinish.getOrDefault(request, Fact.NEVER);
      return request == node
          ? finish
          : Math.min(finish, firstSnapshot.getOrDefault(request, finish));
    }
    var stack = new ArrayDeque<>(List.of(node));
    while (!joins.containsKey(node)) {
      List<Long> sources = graph.planned(stack.element());
      List<Long> unknown =
          sources.stream().filter(it -> onlyOrders(it) && !joins.containsKey(it)).toList();
      if (unknown.isEmpty()) {
        joins.put(
            stack.pop(), sources.stream().mapToLong(it -> finishOf(it, joins)).max().orElse(0));
      }
      unknown.forEach(stack::push);
    }
    return joins.get(node);
  }

  private static boolean isDuring(Ran run, long time) {
    return run.began() <= time && time <= run.ended();
  }
}
