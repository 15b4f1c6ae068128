package reprise.run;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.run.RunResult.Verdict;

/** What a run's undecidable requests do to its verdict, given how many of them are accepted. */
public final class Acceptance {
  private static final Pattern OBJECTION =
      Pattern.compile("[\\d,]+ requests? \\w+ undecidable and not accepted .*?of statements(; )?");

  private Acceptance() {}

  /** Why they keep the run from being consistent, or empty. */
  public static String objection(double allowedPercent, Counts counts, long accepted) {
    long notAccepted = counts.undecidable() - accepted;
    double percent = 100.0 * notAccepted / counts.requests();
    return notAccepted <= 0 || percent <= allowedPercent
        ? ""
        : String.format(
            Locale.ROOT,
            "%,d %s undecidable and not accepted (%.3g%%); --accept takes a list of statements",
            notAccepted,
            notAccepted == 1 ? "request is" : "requests are",
            percent);
  }

  /** A result's reason, as the objection without its hint, and all else. Either may be empty. */
  public record Parts(String objection, String rest) {}

  public static Parts parts(String reason) {
    Matcher found = OBJECTION.matcher(reason);
    return found.lookingAt()
        ? new Parts(
            reason.substring(0, reason.indexOf(';')),
            reason.substring(found.end()).replaceFirst("^\\. ", ""))
        : new Parts("", reason);
  }

  /** The result under another list. Whatever else is against the run stands. */
  public static RunResult judgeAgain(RunResult result, double allowedPercent, long accepted) {
    String objection = objection(allowedPercent, result.counts(), accepted);
    String note =
        result.verdict() == Verdict.CONSISTENT ? result.reason() : result.noteIfAccepted();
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
    return objection.isEmpty()
        ? result.with(Verdict.CONSISTENT, note, note)
        : result.with(Verdict.INCONCLUSIVE, objection + (note.isEmpty() ? "" : ". " + note), note);
  }
}
