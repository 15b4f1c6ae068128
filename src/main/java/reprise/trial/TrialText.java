package reprise.trial;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import reprise.report.Reason;
import reprise.report.TerminalText;
import reprise.report.Words;
import reprise.trial.Measure.Finding;
import reprise.trial.Measure.Standing;

/** A trial in plain lines, with the verdict last. */
public final class TrialText {
  private static final int SHOWN = 10;
  private static final int EXPLAINED = 3;
  private static final int WIDTH = 120;

  private final StringBuilder out = new StringBuilder();

  private TrialText() {}

  static String of(Trial trial) {
    var text = new TrialText();
    text.line("A is the baseline, and B the candidate.");
    trial.servers().forEach(it -> text.line("  " + it.what() + ": " + it.a() + " -> " + it.b()));
    TerminalText.differences(text.out, trial.otherDifferences());
    if (trial.speed() != null) {
      text.speed(trial.speed());
    }
    text.line("");
    trial.notes().forEach(text::line);
    text.verdict(trial);
    return text.out.toString().stripTrailing();
  }

  public static String range(Finding it) {
    return Words.change(it.low()) + " to " + Words.change(it.high());
  }

  private void speed(SpeedJudge.Result speed) {
    line("");
    speed.wholeRun().forEach((name, it) -> finding(it, name));
    List<SpeedJudge.Statement> slower = speed.that(Standing.SLOWER);
    Stream.concat(slower.stream(), speed.that(Standing.OPEN).stream())
        .limit(SHOWN)
        .forEach(
            it ->
                finding(it.worst(), it.worstMeasure() + ": " + Words.label(it.statement(), WIDTH)));
    slower.stream()
        .limit(EXPLAINED)
        .forEach(it -> TerminalText.diagnosis(out, it.statement(), it.diagnosis()));
  }

  private void finding(Finding it, String subject) {
    line(
        String.format(
            Locale.ROOT,
            "  %-8s %6s %-18s %s",
            Words.lower(it.standing()),
            Words.change(it.ratio()),
            "(" + range(it) + ")",
            subject));
  }

  private void verdict(Trial trial) {
    line(trial.heading().toUpperCase(Locale.ROOT));
    line("  Answers: " + trial.ofAnswers());
    Answers answers = trial.candidate().answers();
    answers.differing().stream()
        .limit(SHOWN)
        .forEach(it -> line("    - Differs: " + Words.label(it, WIDTH)));
    for (Reason reason : answers.reasons()) {
      line("    - " + (reason.what() + " " + reason.next()).strip());
    }
    line("  Speed: " + trial.ofSpeed());
    trial.causes().forEach(it -> line("    - " + it.what()));
  }

  private void line(String text) {
    out.append(Words.visible(text)).append('\n');
  }
}
