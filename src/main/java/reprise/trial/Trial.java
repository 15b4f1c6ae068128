package reprise.trial;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.replay.profile.Hardware;
import reprise.report.HtmlPage;
import reprise.report.Reports;
import reprise.report.ServerUsage;
import reprise.report.Speed;
import reprise.report.Words;
import reprise.run.Environment;
import reprise.run.RunResult.Verdict;
import reprise.run.Slice;
import reprise.trial.Measure.Standing;

/**
 * All that a trial found: the content of {@code trial.json}. It holds no captured values.
 *
 * @param version of this format
 * @param maxSlowdown in percent
 * @param pace how the timed runs were paced, in words
 * @param stretch the requests that were timed, or null for all
 * @param differences what differs between the servers, with the baseline as A
 * @param speed null if no pair of runs was timed
 * @param untimed the statements that the stretch lacks
 * @param usage the servers' own figures for the last pair
 * @param cutShort why the trial could not go on, or empty
 * @param leftBehind the copies of production that could not be dropped
 */
public record Trial(
    int version,
    String capture,
    Instant started,
    double seconds,
    double maxSlowdown,
    String pace,
    boolean paced,
    @Nullable Slice stretch,
    Server baseline,
    Server candidate,
    List<Environment.Difference> differences,
    SpeedJudge.@Nullable Result speed,
    List<Untimed> untimed,
    @Nullable ServerUsage usage,
    String cutShort,
    List<String> leftBehind) {
  public static final int VERSION = 1;

  private static final int SUSPECTS_SHOWN = 10;

  /**
   * @param hardware null if it could not be probed
   * @param limit what bounded its last timed run
   */
  public record Server(
      String url,
      String version,
      Answers answers,
      @Nullable Hardware hardware,
      Speed.@Nullable Limit limit) {}

  @JsonProperty
  public Verdict verdict() {
    List<Verdict> both = List.of(answers(), speed == null ? Verdict.INCONCLUSIVE : speed.verdict());
    return both.contains(Verdict.REGRESSIONS)
        ? Verdict.REGRESSIONS
        : both.contains(Verdict.INCONCLUSIVE) || hasSuspect()
            ? Verdict.INCONCLUSIVE
            : Verdict.CONSISTENT;
  }

  private boolean hasSuspect() {
    return untimed.stream().anyMatch(Untimed::suspect);
  }

  public Verdict answers() {
    return candidate.answers.against(baseline.answers);
  }

  public String heading() {
    return switch (verdict()) {
      case CONSISTENT -> "go";
      case REGRESSIONS -> "no go";
      case INCONCLUSIVE, REFUSED -> "inconclusive";
    };
  }

  public String ofAnswers() {
    return answers() == candidate.answers.verdict()
        ? candidate.answers.headline()
        : "Both servers differ from production in the same statements, so the candidate may not be"
            + " the cause.";
  }

  public String ofSpeed() {
    if (speed == null) {
      return "No run was timed: " + cutShort + ".";
    }
    String allowed = BigDecimal.valueOf(maxSlowdown).stripTrailingZeros().toPlainString() + "%";
    String whole =
        " The typical latency changed by %s, in %s."
            .formatted(
                Words.change(speed.typical().ratio()),
                Words.count(speed.pairs(), "pair of runs", "pairs of runs"));
    return switch (speed.verdict()) {
      case CONSISTENT ->
          hasSuspect()
              ? "A statement outside the timed stretch seems far slower: " + cutShort + "." + whole
              : "Nothing was found to be more than " + allowed + " slower." + whole;
      case REGRESSIONS ->
          "More than %s slower: %s.%s".formatted(allowed, those(speed, Standing.SLOWER), whole);
      case INCONCLUSIVE, REFUSED ->
          "A slowdown of over %s is neither shown nor ruled out for %s: %s.%s"
              .formatted(
                  allowed,
                  those(speed, Standing.OPEN),
                  speed.unnamedRequests() > 0
                      ? "there are too many statements to time each"
                      : cutShort,
                  whole);
    };
  }

  private static String those(SpeedJudge.Result speed, Standing standing) {
    int statements = speed.that(standing).size();
    var parts = new ArrayList<String>();
    if (statements == 0
        || speed.wholeRun().values().stream().anyMatch(it -> it.standing() == standing)) {
      parts.add("the whole run");
    }
    if (statements > 0) {
      parts.add(
          Words.count(statements)
              + " of "
              + Words.count(speed.statements().size(), "statement", "statements"));
    }
    return String.join(", and ", parts);
  }

  /** What the evidence blames for a slowdown, or for one that is not ruled out. */
  @JsonProperty
  public List<Cause> causes() {
    return speed == null || speed.verdict() == Verdict.CONSISTENT
        ? List.of()
        : Cause.all(speed, baseline.hardware, candidate.hardware);
  }

  /** What the verdict should be read with. */
  @JsonProperty
  public List<String> notes() {
    var notes = new ArrayList<String>();
    noteLimit(notes, "baseline", baseline);
    noteLimit(notes, "candidate", candidate);
    if (stretch != null) {
      notes.add(
          "The timed runs replayed the busiest stretch, requests %s to %s."
              .formatted(Words.count(stretch.from()), Words.count(stretch.until())));
    }
    if (!untimed.isEmpty()) {
      notes.add(
          "It lacks %s, which only the two whole runs have timed."
              .formatted(Words.count(untimed.size(), "statement", "statements")));
    }
    untimed.stream()
        .filter(Untimed::suspect)
        .limit(SUSPECTS_SHOWN)
        .map(
            it ->
                "%s in those runs: %s"
                    .formatted(Words.change(it.ratio()), Words.label(it.statement(), 120)))
        .forEach(notes::add);
    int unproved = speed == null ? 0 : speed.that(Standing.UNPROVED).size();
    if (unproved > 0) {
      notes.add(
          Words.count(unproved, "rare statement is", "rare statements are")
              + " too unsteady for so small a slowdown to show.");
    }
    candidate.answers.notTested().forEach(it -> notes.add("Not tested: " + it));
    if (!leftBehind.isEmpty()) {
      notes.add(
          "These copies of production are left, for `reprise clean`: "
              + String.join(", ", leftBehind));
    }
    return notes;
  }

  private void noteLimit(List<String> notes, String name, Server server) {
    Speed.Limit limit = server.limit;
    if (limit != null && limit != Speed.Limit.PACE && paced) {
      notes.add("The %s fell behind the pace in its last run. %s".formatted(name, limit.sentence));
    } else if (limit != null && limit.isWarning()) {
      notes.add("On the %s: %s".formatted(name, limit.sentence));
    }
  }

  /** Both servers side by side. */
  public List<ServerUsage.Row> servers() {
    var rows = new ArrayList<ServerUsage.Row>();
    rows.add(new ServerUsage.Row("server", baseline.url, candidate.url));
    rows.add(new ServerUsage.Row("PostgreSQL", baseline.version, candidate.version));
    Hardware a = baseline.hardware;
    Hardware b = candidate.hardware;
    if (a != null && b != null) {
      rows.add(row("cores at work", "%.1f", a.cores(), b.cores()));
      rows.add(row("one core counts", "%.1f million rows/s", a.oneCore(), b.oneCore()));
      if (a.flushMicros() != null && b.flushMicros() != null) {
        rows.add(
            new ServerUsage.Row(
                "a lone commit", Words.duration(a.flushMicros()), Words.duration(b.flushMicros())));
      }
    }
    return rows;
  }

  private static ServerUsage.Row row(String what, String format, double a, double b) {
    return new ServerUsage.Row(
        what, String.format(Locale.ROOT, format, a), String.format(Locale.ROOT, format, b));
  }

  /** Those that {@link #servers} does not show. */
  public List<Environment.Difference> otherDifferences() {
    return differences.stream()
        .filter(it -> Stream.of("the server", "the version").noneMatch(it.what()::equals))
        .toList();
  }

  /** Writes it beside the candidate's report. It blocks. */
  public Reports.Written<Trial> write(Reports reports) {
    Path html = reports.folderOf(candidate.answers.run()).resolve("trial.html");
    HtmlPage.write(html, "trial.jte", this);
    return new Reports.Written<>(this, html, TrialText.of(this));
  }
}
