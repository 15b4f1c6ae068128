package reprise.faults.check;

import static reprise.faults.check.Promise.CAPTURE_SURVIVES;
import static reprise.faults.check.Promise.FIRST_CAUSES_ARE_STABLE;
import static reprise.faults.check.Promise.GAP_IS_REFUSED;
import static reprise.faults.check.Promise.PLAN_IS_DETERMINISTIC;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.faults.check.Fact.CaptureSeen;
import reprise.faults.check.Fact.Captured;
import reprise.faults.check.Fact.Edge;
import reprise.faults.check.Fact.Planned;
import reprise.faults.check.Fact.ProductionRows;
import reprise.faults.check.Fact.Ran;
import reprise.faults.check.Fact.Reported;
import reprise.faults.check.Fact.Transaction;
import reprise.faults.check.Fact.Tried;
import reprise.faults.check.Fact.Window;

/**
 * Checks a history against the promises. It uses none of the product's logic, and never looks at a
 * stamp. It needs every client's transactions, production's final rows, and for each window at
 * least one look at its capture.
 */
public final class Checker {
  private final History history;
  private final long skew;
  private final Violations found = new Violations();
  private final Isolation clients;

  private Checker(History history, long skew) {
    this.history = history;
    this.skew = skew;
    List<String> rows = history.all(ProductionRows.class).getLast().rows();
    clients = new Isolation(history.all(Transaction.class), rows, skew, found);
  }

  /** {@code skewMicros} is how far two observers' clocks may differ. */
  public static Violations check(History history, long skewMicros) {
    var checker = new Checker(history, skewMicros);
    checker.clients.check();
    history.all(Window.class).forEach(checker::checkCapture);
    return checker.found;
  }

  /** Takes the skew in microseconds, then the history's files. */
  public static void main(String[] arguments) {
    History history = History.read(Arrays.stream(arguments).skip(1).map(Path::of).toList());
    Violations found = check(history, Long.parseLong(arguments[0]));
    System.out.println(found.broken().isEmpty() ? "every promise was kept" : found);
    System.exit(found.broken().isEmpty() ? 0 : 1);
  }

  private void checkCapture(Window window) {
    String name = window.capture();
    List<CaptureSeen> looks = history.all(CaptureSeen.class, it -> it.capture().equals(name));
    CaptureSeen first = looks.getFirst();
    found.require(
        looks.stream()
                    .map(it -> List.of(it.complete(), it.requests(), it.gaps()))
                    .distinct()
                    .count()
                == 1
            && looks.stream()
                    .map(CaptureSeen::contents)
                    .filter(it -> !it.isEmpty())
                    .distinct()
                    .count()
                <= 1,
        CAPTURE_SURVIVES,
        "the capture changed: %s",
        looks);
    found.require(
        first.complete() == first.gaps().isEmpty() && !first.gaps().contains(""),
        GAP_IS_REFUSED,
        "%s does not name its gaps",
        first);
    for (Tried tried : history.all(Tried.class, it -> it.capture().equals(name))) {
      found.require(
          tried.refused() != first.complete(),
          first.complete() ? CAPTURE_SURVIVES : GAP_IS_REFUSED,
          "%s after %s",
          tried,
          first);
    }
    List<Captured> requests = history.all(Captured.class, it -> it.capture().equals(name));
    if (first.complete()) {
      var capture = new Contents(window, requests, clients, skew, found);
      capture.check(first.requests());
      checkPlans(name, capture);
    }
  }

  private void checkPlans(String name, Contents capture) {
    List<Planned> plans = history.all(Planned.class, it -> it.capture().equals(name));
    Map<Integer, String> digests = new HashMap<>();
    for (Planned plan : plans) {
      found.require(
          plan.edges().equals(plans.getFirst().edges())
              && plan.digest().equals(digests.computeIfAbsent(plan.chunks(), _ -> plan.digest())),
          PLAN_IS_DETERMINISTIC,
          "builds differ: %s",
          plans);
    }
    if (!plans.isEmpty()) {
      var graph = new Graph(capture, history.all(Edge.class, it -> it.capture().equals(name)));
      graph.check(found);
      checkRuns(name, capture, graph);
    }
  }

  private void checkRuns(String name, Contents capture, Graph graph) {
    Map<List<Object>, List<Long>> causesOfBug = new HashMap<>();
    for (Ran run : history.all(Ran.class, it -> it.capture().equals(name))) {
      var executions = new Executions(history, run, capture, graph);
      executions.check(found);
      List<Reported> reported = history.all(Reported.class, it -> it.run().equals(run.run()));
      new Findings(run, reported, clients, capture, graph, executions, found).check();
      List<Long> causes =
          reported.stream()
              .filter(it -> it.cause() == it.request())
              .map(Reported::request)
              .sorted()
              .toList();
      List<Long> earlier =
          causesOfBug.computeIfAbsent(List.of(run.bug(), run.stretch()), _ -> causes);
      found.require(
          causes.equals(earlier),
          FIRST_CAUSES_ARE_STABLE,
          "%s (after these writes grew: %s) had the first causes %s, and then %s",
          run.bug(),
          executions.grownWrites(),
          earlier,
          causes);
    }
  }
}
