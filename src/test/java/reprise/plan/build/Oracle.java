package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.build.PlanRig.Edge;
import reprise.plan.read.Trace;

/** Judges a graph by comparing all pairs of requests. It shares no logic with the planner. */
final class Oracle {
  /** The planner orders ranges up to this wide exactly. */
  private static final int EXACT_WIDTH = 32;

  private final List<Request> history;
  private final List<Edge> edges;
  private final int size;
  private final Map<Integer, List<Integer>> sources = new HashMap<>();

  Oracle(List<Request> history, List<Edge> edges) {
    this.history = history;
    this.edges = edges;
    size = history.size();
    edges.forEach(
        edge -> sources.computeIfAbsent(edge.to(), _ -> new ArrayList<>()).add(edge.from()));
  }

  void checkAll() {
    assertThat(edges).isSortedAccordingTo(Edge.LISTED);
    assertThat(new HashSet<>(edges)).as("distinct edges").hasSize(edges.size());
    everyEdgeObeysTheRule();
    everyOrderingIsImplied();
    noEdgeIsInterSessionTransitive();
    noEdgeIsObjectTransitive();
  }

  void everyOrderingIsImplied() {
    var before = new BitSet[size + 1];
    for (int id = 1; id <= size; id++) {
      before[id] = new BitSet();
      for (int earlier : directlyBefore(id)) {
        before[id].or(before[earlier]);
        before[id].set(earlier);
      }
      for (int earlier = 1; earlier < id; earlier++) {
        if (!before[id].get(earlier) && conflict(touches(earlier), touches(id))) {
          throw new AssertionError(id + " does not follow " + earlier);
        }
      }
    }
  }

  long criticalPath() {
    var depth = new long[size + 1];
    for (int id = 1; id <= size; id++) {
      depth[id] = 1 + directlyBefore(id).stream().mapToLong(i -> depth[i]).max().orElse(0);
    }
    return Arrays.stream(depth).max().orElseThrow();
  }

  /** The trace starts at the right commit, and each hop is an edge or goes forward in a session. */
  void check(Trace trace) {
    int id = (int) trace.id();
    Request request = history.get(id - 1);
    assertThat(trace.request().key()).isEqualTo(request.key());
    assertThat(trace.request().outcome().sample()).isEqualTo(request.outcome().sample());
    assertThat(trace.transaction()).isEqualTo(opener(id));
    List<Touch> reads = request.reads().isEmpty() ? touches(id) : request.reads();
    int commit = (request.reads().isEmpty() ? id : opener(id)) - 1;
    while (commit > 0 && !conflict(changes(commit), reads)) {
      commit--;
    }
    List<Integer> path = trace.path().stream().map(hop -> (int) hop.id()).toList();
    assertThat(trace.fromBase()).as("from the base: %d", id).isEqualTo(commit == 0);
    assertThat(path).as("path of %d", id).startsWith(commit == 0 ? id : commit).endsWith(id);
    assertThat(trace.sourceTransaction()).isEqualTo(commit == 0 ? 0 : opener(commit));
    for (int i = 1; i < path.size(); i++) {
      int from = path.get(i - 1);
      int to = path.get(i);
      boolean inSession = from < to && to <= size && session(from) == session(to);
      assertThat(inSession || sourcesOf(to).contains(from)).as("a hop of %s", path).isTrue();
    }
    for (Trace.Hop hop : trace.path()) {
      assertThat(hop.statement())
          .isEqualTo(
              hop.id() > size ? "" : history.get((int) hop.id() - 1).call().statement().text());
    }
  }

  private void everyEdgeObeysTheRule() {
    for (Edge edge : edges) {
      if (edge.to() > size) {
        assertThat(edge.from()).as("a join's source").isLessThanOrEqualTo(size);
        continue;
      }
      boolean joined = edge.from() > size;
      for (int from : joined ? sourcesOf(edge.from()) : List.of(edge.from())) {
        boolean obeys =
            session(from) == session(edge.to())
                ? joined
                : conflict(widened(from), widened(edge.to()));
        if (from >= edge.to() || !obeys) {
          throw new AssertionError(from + " need not come before " + edge.to());
        }
      }
    }
  }

  private void noEdgeIsInterSessionTransitive() {
    var byPair = new HashMap<List<Long>, List<Edge>>();
    for (Edge edge : edges) {
      List<Edge> others =
          byPair.computeIfAbsent(
              List.of(session(edge.from()), session(edge.to())), _ -> new ArrayList<>());
      for (Edge other : others) {
        if (other.from() >= edge.from() || other.to() == edge.to()) {
          throw new AssertionError("one of " + edge + " and " + other + " implies the other");
        }
      }
      others.add(edge);
    }
  }

  /** An edge must go if, on every pair of touches that asks for it, a longer path implies it. */
  private void noEdgeIsObjectTransitive() {
    for (Edge edge : edges) {
      if (edge.from() <= size && edge.to() <= size && !isNeededOnSomeObject(edge)) {
        throw new AssertionError(edge + " is implied on every object that its ends share");
      }
    }
  }

  private boolean isNeededOnSomeObject(Edge edge) {
    for (Touch first : touches(edge.from())) {
      for (Touch second : touches(edge.to())) {
        if (widen(first).conflictsWith(widen(second)) && !hasLongerPath(edge, first, second)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Looks for a request in between on the same row. Where a scan or a whole table is involved, it
   * looks for the same two touches in between, the other way round.
   */
  private boolean hasLongerPath(Edge edge, Touch first, Touch second) {
    if (!isOfRows(first) || !isOfRows(second)) {
      int turn = edge.from() + 1;
      while (turn < edge.to() && !touches(turn).contains(second)) {
        turn++;
      }
      return IntStream.range(turn + 1, edge.to()).anyMatch(id -> touches(id).contains(first));
    }
    Touch write = first.mode() == Touch.Mode.WRITE ? first : second;
    for (int id = edge.from() + 1; id < edge.to(); id++) {
      for (Touch between : touches(id)) {
        if (isOfRows(between)
            && between.conflictsWith(write)
            && (between.conflictsWith(first) || session(id) == session(edge.from()))
            && (between.conflictsWith(second) || session(id) == session(edge.to()))) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Integer> directlyBefore(int id) {
    var earlier = new ArrayList<Integer>();
    for (int source : sourcesOf(id)) {
      earlier.addAll(source > size ? sourcesOf(source) : List.of(source));
    }
    int previous = id - 1;
    while (previous > 0 && session(previous) != session(id)) {
      previous--;
    }
    if (previous > 0) {
      earlier.add(previous);
    }
    return earlier;
  }

  private int opener(int id) {
    int opener = id;
    while (session(opener) != session(id) || !history.get(opener - 1).opens()) {
      opener--;
    }
    return opener;
  }

  private static boolean isOfRows(Touch touch) {
    return isExact(touch) && touch.mode() != Touch.Mode.AMEND;
  }

  private static boolean isExact(Touch touch) {
    return Long.compareUnsigned(touch.high() - touch.low(), EXACT_WIDTH) < 0;
  }

  private List<Touch> widened(int id) {
    return touches(id).stream().map(Oracle::widen).toList();
  }

  /** A wide range may be ordered as if it reached up to its own width further on each side. */
  private static Touch widen(Touch touch) {
    if (isExact(touch) || touch.isWholeTable()) {
      return touch;
    }
    long width = touch.high() - touch.low() + 1;
    return touch.high() == Long.MAX_VALUE
        ? Touch.wholeTable(touch.mode(), touch.table())
        : new Touch(touch.mode(), touch.table(), touch.low() - width, touch.high() + width);
  }

  private static boolean conflict(List<Touch> some, List<Touch> others) {
    for (Touch touch : some) {
      for (Touch other : others) {
        if (touch.conflictsWith(other)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Integer> sourcesOf(int id) {
    return sources.getOrDefault(id, List.of());
  }

  private List<Touch> touches(int id) {
    return history.get(id - 1).touches();
  }

  private List<Touch> changes(int id) {
    return touches(id).stream().filter(touch -> touch.mode() != Touch.Mode.READ).toList();
  }

  /** Each join counts as a session of its own. */
  private long session(int id) {
    return id > size ? -id : history.get(id - 1).session();
  }
}
