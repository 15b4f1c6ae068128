package reprise.run;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import reprise.model.Failure;
import reprise.run.Ground.Kind;
import reprise.run.RunResult.Verdict;

/** The statements whose mismatches are known, and why each may pass. */
public record Waivers(Map<StatementName, String> reasons) {
  public static final Waivers NONE = new Waivers(Map.of());

  /** Bad input unless it is like an {@link AcceptFile}, with a reason after each name. */
  public static Waivers read(Path file) {
    var reasons = new LinkedHashMap<StatementName, String>();
    for (AcceptFile.Entry entry : AcceptFile.entries(file)) {
      if (entry.remark().codePoints().noneMatch(Character::isLetterOrDigit)) {
        throw Failure.badInput(
            "%s, line %d: a waiver needs a reason after the statement's name"
                .formatted(file, entry.line()));
      }
      reasons.put(entry.name(), entry.remark());
    }
    return new Waivers(reasons);
  }

  /**
   * The result once that many of its mismatches are waived. All else that is against the run
   * stands, and so does a difference in the final state.
   */
  public static RunResult judge(
      RunResult result, long waived, double allowedPercent, Accepted accepted) {
    if (result.verdict() != Verdict.REGRESSIONS
        || waived == 0
        || waived < result.counts().mismatches()
        || !result.differingTables().isEmpty()) {
      return result;
    }
    String note = result.noteIfAccepted();
    return note == null
        ? result.with(
            Judgement.of(
                Kind.UNTESTED.as(
                    "every mismatch is waived, but the run was sliced, resumed, cut short or made"
                        + " by an earlier release, or left a change untested. "
                        + result.reason())))
        : Acceptance.judgeAgain(
            result.with(Judgement.of(Kind.NOTE.as(note))), allowedPercent, accepted);
  }
}
