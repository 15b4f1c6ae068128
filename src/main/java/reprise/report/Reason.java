package reprise.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.run.Acceptance;
import reprise.run.RunResult.Verdict;

/**
 * One item of the list under a verdict. The list only lays a result's reason out, and never decides
 * anything.
 *
 * @param next what to do about it, or empty for a mere note
 */
public record Reason(String what, String next) {
  private static final Pattern BETWEEN =
      Pattern.compile("(?<=[^.]\\.);? (?=[A-Z`])|(?<=[^.]\\.); ");

  /** A sentence that says what to do about the one before it. */
  private static final Pattern ADVICE =
      Pattern.compile("`reprise .*|A (mismatch-free )?replay .* would settle that\\.?");

  /** The end of a sentence that does so for its start. */
  private static final Pattern OWN_ADVICE =
      Pattern.compile("(?s)(.*)(?:: ((?:replay|restore|run|see) [^:;]*)|; (`reprise [^;]*))");

  /** A longer sentence is a list. */
  private static final int LONGEST = 240;

  private record Remedy(String words, String next) {}

  private static final List<Remedy> REMEDIES =
      List.of(
          new Remedy("the run did not finish", "Deal with that cause before the next replay."),
          new Remedy(
              "someone else", "Keep other clients away from the test database, and replay again."),
          new Remedy("unordered replay", "Replay without --unordered for a verdict."),
          new Remedy(
              "no request to compare",
              "Point the clients at the production URL that `reprise status` shows, and capture"
                  + " again."),
          new Remedy(
              "cannot be repeated exactly",
              "Start with the earliest undecidable statement. If the capture has no row changes,"
                  + " which mend most such writes, `reprise check` says what they need."),
          new Remedy("control server could not", "`reprise check` says what the control lacks."),
          new Remedy(
              "a limit of Reprise and no regression",
              "Check those statements by hand, since no replay can judge them."));

  /** Its {@code text} is a report's reason, with or without values. */
  static List<Reason> all(Report report, String text) {
    var reasons = new ArrayList<Reason>();
    if (report.verdict() == Verdict.REGRESSIONS) {
      addRegressions(report, reasons);
    }
    Acceptance.Parts parts = Acceptance.parts(text);
    if (!parts.objection().isEmpty()) {
      reasons.add(new Reason(parts.objection() + ".", report.acceptAdvice()));
    }
    for (String sentence : sentences(parts.rest())) {
      if (ADVICE.matcher(sentence).matches() && !reasons.isEmpty()) {
        reasons.add(new Reason(reasons.removeLast().what, sentence));
      } else {
        reasons.add(of(sentence, report.verdict()));
      }
    }
    return reasons;
  }

  private static void addRegressions(Report report, List<Reason> reasons) {
    report.firstCauses().stream()
        .min(Comparator.comparingLong(Report.Group::firstRequest))
        .ifPresent(
            first ->
                reasons.add(
                    new Reason(
                        "The earliest mismatch is request " + first.firstRequest() + ".",
                        "`reprise explain %s %d` shows both results."
                            .formatted(report.run(), first.firstRequest()))));
    if (!report.differingTables().isEmpty()) {
      reasons.add(
          new Reason(
              "The last rows of "
                  + TerminalText.names(report.differingTables())
                  + " are not production's.",
              "Look at what writes there. `reprise status` gives the test database's URL."));
    }
  }

  private static List<String> sentences(String text) {
    return BETWEEN
        .splitAsStream(text)
        .flatMap(
            it ->
                it.length() > LONGEST && isCause(it)
                    ? Stream.of(it.split("; (?!`)"))
                    : Stream.of(it))
        .filter(it -> !it.isBlank())
        .toList();
  }

  /** A result's causes are clauses, and its notes are whole sentences. */
  private static boolean isCause(String sentence) {
    return !sentence.isEmpty() && !Character.isUpperCase(sentence.charAt(0));
  }

  private static Reason of(String sentence, Verdict verdict) {
    Matcher own = OWN_ADVICE.matcher(sentence);
    if (own.matches()) {
      return new Reason(own.group(1), Objects.requireNonNullElse(own.group(2), own.group(3)));
    }
    return new Reason(
        sentence,
        REMEDIES.stream()
            .filter(it -> sentence.contains(it.words))
            .map(Remedy::next)
            .findFirst()
            .orElse(
                verdict == Verdict.INCONCLUSIVE && isCause(sentence)
                    ? "Check that by hand, or replay without what causes it."
                    : ""));
  }
}
