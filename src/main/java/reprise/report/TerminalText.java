package reprise.report;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.plan.read.Trace;
import reprise.run.Environment;

/** Reports as plain lines. Captured text cannot move the cursor or start a line of its own. */
public final class TerminalText {
  private static final int SHOWN_MISMATCHES = 3;
  private static final int SHOWN_ROWS = 3;
  private static final int SHOWN_NAMES = 10;
  private static final int WIDTH = 160;

  private TerminalText() {}

  /** Without {@code values}, it leaves out those that the report holds. */
  public static String of(Report report, boolean values) {
    var out = new StringBuilder();
    report.caveats().stream()
        .limit(SHOWN_NAMES)
        .forEach(
            it ->
                line(
                    out,
                    "Caveat, for up to %s: %s",
                    Words.count(it.requests(), "request", "requests"),
                    Words.visible(it.reason())));
    undecidable(out, report, new Decoder(values));
    report
        .firstCauseExamples()
        .sorted(Comparator.comparingLong(Mismatch::request))
        .limit(SHOWN_MISMATCHES)
        .forEach(mismatch -> out.append('\n').append(brief(new Decoder(values).shown(mismatch))));
    if (report.mismatches() > 0) {
      line(out, "%nEvery mismatch: reprise mismatches %s", report.run());
      line(out, "One in full:    reprise explain %s REQUEST", report.run());
    }
    out.append(out.isEmpty() ? "" : "\n");
    line(
        out,
        "Run %s replayed %,d of %,d requests in %.1f s: %,d matched, %,d mismatched, %,d"
            + " undecidable, %,d interrupted%s.",
        report.title(),
        report.requests(),
        report.captured(),
        report.seconds(),
        report.matched(),
        report.mismatches(),
        report.undecidable(),
        report.interrupted(),
        report.excluded() == 0 ? "" : ", " + Words.count(report.excluded()) + " left out");
    line(
        out,
        "Reads compared: %,d of %,d. Final state: %s%s.",
        report.readsCompared(),
        report.reads(),
        Words.lower(report.finalState()),
        report.differingTables().isEmpty() ? "" : " in " + names(report.differingTables()));
    line(out, "%s", report.reachNote());
    if (report.placedReads() > 0) {
      line(out, "The capture's reads that are placed by trying: %,d.", report.placedReads());
    }
    report.speed().onReplicas().ifPresent(it -> line(out, "%s", it));
    report.speed().lateness().ifPresent(it -> line(out, "%s", it));
    if (report.speed().limit().isWarning()) {
      line(out, "%s", report.speed().limit().sentence);
    }
    report.notTested().forEach(it -> line(out, "Not tested: %s", it));
    line(out, "%s: %s", report.verdict(), report.headline());
    for (Reason reason : report.reasons(values)) {
      line(out, "  - %s", Words.visible(reason.what()));
      if (!reason.next().isEmpty()) {
        line(out, "    Next: %s", Words.visible(reason.next()));
      }
    }
    return out.toString().stripLeading();
  }

  private static void undecidable(StringBuilder out, Report report, Decoder decoder) {
    List<UndecidableStatement> all = report.undecidableStatements();
    if (!all.isEmpty()) {
      line(out, "%nUndecidable statements, earliest first. The earliest often causes the rest.");
      for (UndecidableStatement it : all) {
        // An error is news even in an accepted statement.
        if (it.accepted()
            && it.examples().stream()
                .allMatch(
                    one ->
                        one.request().actual() == null
                            || one.request().actual().sqlState() == null)) {
          line(
              out,
              "%s, %s: %s",
              it.title(),
              Words.count(it.count(), "request", "requests"),
              Words.label(decoder.label(it.statement()), WIDTH / 2));
        } else {
          out.append(brief(it, decoder));
        }
      }
      line(
          out, "%nOne in full: reprise explain %s %d", report.run(), all.getFirst().firstRequest());
    }
    if (!report.untested().isEmpty()) {
      line(out, "%nUntested, though a change may reach them:");
      report.untested().forEach(it -> line(out, "%s: %s", it.title(), Words.visible(it.what())));
    }
    String advice = report.acceptAdvice();
    if (!advice.isEmpty() && report.reasons().stream().noneMatch(it -> it.next().equals(advice))) {
      line(out, "%s", advice);
    }
    if (!report.unlistedNote().isEmpty()) {
      line(out, "%s", report.unlistedNote());
    }
  }

  /** Both results, for each way in which the statement's requests differ. */
  static String brief(UndecidableStatement statement, Decoder decoder) {
    var out = new StringBuilder();
    for (UndecidableStatement.Example example : statement.examples()) {
      line(out, "%s. %s", statement.title(), example.caption());
      results(out, decoder.shown(example.request()), SHOWN_ROWS, WIDTH);
    }
    return out.toString();
  }

  /** A mismatch in a few lines. */
  static String brief(Mismatch mismatch) {
    StringBuilder out = describe(mismatch, judgement(mismatch), SHOWN_ROWS, WIDTH);
    String path =
        PathDrawing.of(mismatch).stops().stream()
            .map(stop -> stop.skipped() > 0 ? "…" : Long.toString(stop.id()))
            .collect(joining(" -> "));
    origin(out, mismatch);
    line(out, "  path:     %s%s", mismatch.fromBase() ? "base -> " : "", path);
    if (mismatch.command() != null) {
      line(out, "  again:    %s", Words.visible(mismatch.command()));
    }
    return out.toString();
  }

  private static void origin(StringBuilder out, Mismatch mismatch) {
    if (!mismatch.origin().isEmpty()) {
      line(out, "  sent:     %s, as %s", mismatch.origin(), mismatch.name());
    }
  }

  /** All that is known of a request. */
  public static String of(Explanation explanation) {
    Mismatch mismatch = explanation.subject();
    StringBuilder out =
        describe(mismatch, judgement(explanation), Integer.MAX_VALUE, Integer.MAX_VALUE);
    origin(out, mismatch);
    line(
        out,
        mismatch.fromBase()
            ? "  path, from the base, since no captured commit changed what it read:"
            : "  path, from the last commit on what it read:");
    for (Trace.Hop hop : mismatch.hops()) {
      line(out, "    %12d  %s", hop.id(), PathDrawing.caption(hop, WIDTH));
    }
    return out.toString();
  }

  public static String of(Comparison comparison) {
    var out = new StringBuilder();
    line(out, "A is run %s, and B is run %s.", comparison.a().title(), comparison.b().title());
    differences(out, comparison.changes());
    line(out, "%s", comparison.overall());
    usage(out, comparison.server());
    line(out, "%nIn B: %s", comparison.headline());
    line(out, "%s", comparison.caveats());
    changes(out, "Slower", comparison.slower());
    changes(out, "Faster", comparison.faster());
    changes(out, "Maybe slower, but within noise", comparison.maybeSlower());
    if (!comparison.unjudged().isEmpty()) {
      line(out, "%nOnly a change of over 20%% would show in these, the most frequent first:");
    }
    for (Comparison.Change it : comparison.unjudged().stream().limit(SHOWN_MISMATCHES).toList()) {
      line(
          out,
          "  noise %6s  %s",
          Words.change(it.noiseRatio()),
          Words.label(it.statement(), WIDTH));
    }
    comparison.slower().stream()
        .limit(SHOWN_MISMATCHES)
        .forEach(it -> diagnosis(out, it.statement(), it.diagnosis()));
    return out.toString();
  }

  private static void usage(StringBuilder out, ServerUsage usage) {
    usage.rows().forEach(it -> line(out, "  %s: %s -> %s", it.what(), it.a(), it.b()));
  }

  public static void diagnosis(StringBuilder out, String statement, Diagnosis why) {
    if (why.request() == null) {
      return;
    }
    line(out, "%n%s:", why.caption());
    line(out, "  %s", Words.label(Objects.requireNonNullElse(why.sql(), statement), WIDTH));
    if (!why.parameters().isEmpty()) {
      line(out, "  with: %s", row(why.parameters(), WIDTH));
    }
    usage(out, why.server());
    if (!why.planNote().isEmpty()) {
      line(out, "  %s", why.planNote());
    }
    int half = WIDTH / 2 - 4;
    int left =
        why.plans().stream().mapToInt(it -> Words.cut(it.a(), half).length()).max().orElse(0) + 1;
    for (PlanDiff.Row row : why.plans()) {
      line(
          out,
          "  %s %-" + left + "s| %s",
          row.differs() ? "*" : " ",
          Words.cut(row.a(), half),
          Words.cut(row.b(), half));
    }
  }

  public static void differences(StringBuilder out, List<Environment.Difference> all) {
    if (!all.isEmpty()) {
      line(out, "What differed, from A to B:");
    }
    for (Environment.Difference it : all) {
      String values = Objects.toString(it.a(), "none") + " -> " + Objects.toString(it.b(), "none");
      line(out, "  %s: %s", Words.visible(it.what()), Words.visible(values));
    }
  }

  private static void changes(StringBuilder out, String title, List<Comparison.Change> changes) {
    if (!changes.isEmpty()) {
      line(out, "%n%s, by total time:", title);
    }
    for (Comparison.Change change : changes.subList(0, Math.min(changes.size(), 2 * SHOWN_NAMES))) {
      line(
          out,
          "  %6s %-7s %10s  %s",
          Words.change(change.ratio()),
          Words.lower(change.measure()),
          Words.signedDuration((double) change.lostMicros()),
          Words.label(change.statement(), WIDTH));
    }
  }

  private static StringBuilder describe(Mismatch mismatch, String judgement, int rows, int width) {
    var out = new StringBuilder();
    line(out, "Request %d, session %d: %s", mismatch.request(), mismatch.session(), judgement);
    results(out, mismatch, rows, width);
    return out;
  }

  private static void results(StringBuilder out, Mismatch mismatch, int rows, int width) {
    line(
        out,
        "  %s",
        mismatch.statement().length() <= width
            ? Words.visible(mismatch.statement())
            : Words.label(mismatch.statement(), width));
    if (!mismatch.parameters().isEmpty()) {
      line(out, "  with:     %s", row(mismatch.parameters(), width));
    }
    result(out, "expected:", mismatch.expected().shortened(rows, mismatch.actual()), width);
    if (mismatch.actual() != null) {
      result(out, "actual:  ", mismatch.actual().shortened(rows, mismatch.expected()), width);
    }
  }

  private static String judgement(Explanation explanation) {
    Boolean undecidable = explanation.undecidable();
    if (undecidable == null) {
      return "not known. It may have been undecidable, or a mismatch if the run was unordered:"
          + " the run did not keep them all";
    }
    return undecidable
        ? "undecidable, since its result may differ from production's without a regression"
        : judgement(explanation.subject());
  }

  private static String judgement(Mismatch mismatch) {
    Long cause = mismatch.cause();
    if (cause != null) {
      return cause == mismatch.request() ? "a first cause" : "a knock-on effect of " + cause;
    }
    return switch (mismatch.check()) {
      case EXACT, ROW_COUNT, UNDECIDABLE ->
          mismatch.actual() == null ? "no mismatch was found" : "a mismatch";
      case INTERRUPTED ->
          mismatch.actual() == null
              ? "interrupted in production, so not compared"
              : "a mismatch: interrupted in production, and now refused";
    };
  }

  private static void result(StringBuilder out, String name, Result result, int width) {
    List<List<@Nullable String>> shown = result.rows();
    line(
        out,
        "  %s %s%s",
        name,
        Words.cut(result.summary(), width),
        shown.isEmpty() || shown.size() == result.rowCount() ? "" : ", among them");
    for (List<@Nullable String> row : shown) {
      line(out, "            %s", row(row, width));
    }
    if (result.mended() != null && !result.mended().isEmpty()) {
      line(out, "  mended:   %s", Words.visible(result.mended()));
    }
  }

  /** Values are quoted, so that NULL differs from {@code 'NULL'} and from an empty string. */
  static String row(List<@Nullable String> values, int width) {
    String row =
        values.stream()
            .map(value -> value == null ? "NULL" : "'" + value.replace("'", "''") + "'")
            .collect(joining(", "));
    return Words.visible(Words.cut(row, width));
  }

  static String names(List<String> tables) {
    return tables.stream().limit(SHOWN_NAMES).map(Words::visible).collect(joining(", "))
        + (tables.size() > SHOWN_NAMES ? " and " + (tables.size() - SHOWN_NAMES) + " more" : "");
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void line(StringBuilder out, String format, Object... arguments) {
    out.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
