package reprise.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Outcome;
import reprise.plan.read.Trace;
import reprise.report.Report.ErrorChange;
import reprise.report.Report.Group;
import reprise.run.StatementName;
import reprise.run.Timings;
import reprise.run.Waivers;

/** Sums up any number of mismatches in bounded memory. They come in request order. */
final class Tally {
  private static final int MAX_SHAPES = 10_000;
  private static final int MAX_ERROR_CHANGES = 200;

  /** Only the first groups to appear keep examples, so that the page stays small. */
  private static final int GROUPS_WITH_EXAMPLES = 30;

  private static final int EXAMPLES_A_GROUP = 3;
  static final String OTHER_SHAPES = Timings.Shape.OTHERS;

  private final Map<String, Count> firstCauses = new LinkedHashMap<>();
  private final Map<String, Count> knockOns = new LinkedHashMap<>();
  private final Map<ErrorKey, Count> errors = new LinkedHashMap<>();
  private final Decoder decoder;
  private final Waivers waivers;
  private final Map<StatementName, Report.Waived> waived = new LinkedHashMap<>();
  private long size;

  Tally(Decoder decoder) {
    this(decoder, Waivers.NONE);
  }

  Tally(Decoder decoder, Waivers waivers) {
    this.decoder = decoder;
    this.waivers = waivers;
  }

  long size() {
    return size;
  }

  void add(Trace trace, Outcome actual, long cause) {
    size++;
    long request = trace.id();
    boolean firstCause = cause == request;
    String shape = decoder.label(trace.request().call().statement().label());
    if (isWaived(trace, shape)) {
      return;
    }
    Outcome expected = trace.request().outcome();
    Map<String, Count> groups = firstCause ? firstCauses : knockOns;
    String name = groups.size() < MAX_SHAPES || groups.containsKey(shape) ? shape : OTHER_SHAPES;
    int examples = groups.size() >= GROUPS_WITH_EXAMPLES ? 0 : firstCause ? EXAMPLES_A_GROUP : 1;
    Count group = groups.computeIfAbsent(name, _ -> new Count(request, examples));
    if (group.requests++ < group.wantedExamples) {
      group.examples.add(decoder.mismatch(trace, actual, cause).asExample());
    }
    if (!expected.sqlState().equals(actual.sqlState()) && !actual.isMended()) {
      var key = new ErrorKey(shape, expected.sqlState(), actual.sqlState());
      if (errors.size() >= MAX_ERROR_CHANGES && !errors.containsKey(key)) {
        key = new ErrorKey(OTHER_SHAPES, key.expected, key.actual);
      }
      errors.computeIfAbsent(key, _ -> new Count(request, 0)).requests++;
    }
  }

  private boolean isWaived(Trace trace, String shape) {
    if (waivers.reasons().isEmpty()) {
      return false;
    }
    var name = StatementName.of(trace.request().call().statement().label());
    String reason = waivers.reasons().get(name);
    if (reason != null) {
      waived.merge(
          name,
          new Report.Waived(name.toString(), shape, reason, 1, trace.id()),
          (sum, _) -> sum.andOne());
    }
    return reason != null;
  }

  /** These are in no other list. */
  List<Report.Waived> waived() {
    return List.copyOf(waived.values());
  }

  /** In the order of their first requests. */
  List<Group> firstCauses() {
    return groups(firstCauses);
  }

  List<Group> knockOns() {
    return groups(knockOns);
  }

  /** By kind, and the most frequent first. */
  List<ErrorChange> errors() {
    return errors.entrySet().stream()
        .map(entry -> entry.getKey().change(entry.getValue()))
        .sorted(
            Comparator.comparing(ErrorChange::kind).thenComparingLong(change -> -change.count()))
        .toList();
  }

  private static List<Group> groups(Map<String, Count> counts) {
    var groups = new ArrayList<Group>();
    counts.forEach(
        (shape, count) ->
            groups.add(new Group(shape, count.requests, count.first, count.examples)));
    return groups;
  }

  private record ErrorKey(String shape, String expected, String actual) {
    ErrorChange change(Count count) {
      ErrorChange.Kind kind =
          expected.isEmpty()
              ? ErrorChange.Kind.NEW
              : actual.isEmpty() ? ErrorChange.Kind.VANISHED : ErrorChange.Kind.CHANGED;
      return new ErrorChange(kind, shape, expected, actual, count.requests, count.first);
    }
  }

  private static final class Count {
    final long first;
    final int wantedExamples;
    final List<Mismatch> examples = new ArrayList<>();
    long requests;

    Count(long first, int wantedExamples) {
      this.first = first;
      this.wantedExamples = wantedExamples;
    }
  }
}
