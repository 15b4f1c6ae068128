package reprise.run;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.run.Ground.Kind;
import reprise.run.RunResult.Verdict;

/** What a run's undecidable requests and untested parts do to its verdict. */
public final class Acceptance {
  private static final String HINT = "; --accept takes a list of statements";
  private static final Pattern OBJECTION =
      Pattern.compile(
          "(?s)[\\d,]+ (?:requests? \\w+ undecidable|parts? \\w+ untested) and not accepted .*?of"
              + " statements(; )?");

  private Acceptance() {}

  /** Why they keep the run from being consistent, or empty. */
  public static String objection(double allowedPercent, Counts counts, Accepted accepted) {
    long notAccepted = counts.undecidable() - accepted.requests();
    double percent = 100.0 * notAccepted / counts.requests();
    var objections = new StringJoiner(", and ", "", HINT).setEmptyValue("");
    if (notAccepted > 0 && percent > allowedPercent) {
      objections.add(
          String.format(
              Locale.ROOT,
              "%,d %s undecidable and not accepted (%.3g%%)",
              notAccepted,
              notAccepted == 1 ? "request is" : "requests are",
              percent));
    }
    List<UntestedPart> left = accepted.left();
    // The allowed share covers a statement's part along with its requests.
    if (left.stream().anyMatch(it -> it.statement() == null || objections.length() > 0)) {
      objections.add(
          String.format(
              Locale.ROOT,
              "%,d %s untested and not accepted (%s%s)",
              left.size(),
              left.size() == 1 ? "part is" : "parts are",
              left.size() == 1 ? "" : "such as ",
              left.getFirst().what()));
    }
    return objections.toString();
  }

  /** A result's reason, as the objection without its hint, and all else. Either may be empty. */
  public record Parts(String objection, String rest) {}

  public static Parts parts(String reason) {
    Matcher found = OBJECTION.matcher(reason);
    return found.lookingAt()
        ? new Parts(
            reason.substring(0, reason.indexOf(reason.contains(HINT) ? HINT : ";")),
            reason.substring(found.end()).replaceFirst("^\\. ", ""))
        : new Parts("", reason);
  }

  /** The result under another list. Whatever else is against the run stands. */
  public static RunResult judgeAgain(RunResult result, double allowedPercent, Accepted accepted) {
    String objection = objection(allowedPercent, result.counts(), accepted);
    String note =
        switch (result.verdict()) {
          case CONSISTENT -> result.reason();
          case INCONCLUSIVE, REFUSED -> result.noteIfAccepted();
          case REGRESSIONS -> null;
        };
    if (note == null) {
      String reason =
          OBJECTION
              .matcher(result.reason())
              .replaceFirst(objection.isEmpty() ? "" : objection + "$1");
      boolean hasNoCause =
          result.verdict() == Verdict.INCONCLUSIVE && (reason.isEmpty() || reason.startsWith("."));
      return result.withReason(
          hasNoCause ? "only a new replay can judge this run again" + reason : reason);
    }
    return result.with(
        objection.isEmpty()
            ? Judgement.of(Kind.NOTE.as(note))
            : Judgement.of(Kind.UNACCEPTED.as(objection), Kind.NOTE.as(note)));
  }
}
