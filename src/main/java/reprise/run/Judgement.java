package reprise.run;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.run.Ground.Kind;
import reprise.run.RunResult.Verdict;

/** A verdict, with the two texts that a {@link RunResult} has beside it. */
public record Judgement(Verdict verdict, String reason, @Nullable String noteIfAccepted) {
  public static Judgement of(Ground... grounds) {
    return of(List.of(grounds));
  }

  /** Decides every verdict: of a whole run, of slices together, and after a control or a list. */
  public static Judgement of(List<Ground> grounds) {
    Kind gravest = grounds.stream().map(Ground::kind).sorted().findFirst().orElse(Kind.NOTE);
    String notes = words(grounds, " ", Kind.NOTE);
    boolean lasting =
        grounds.stream().anyMatch(it -> it.kind() == Kind.UNTESTED || it.kind() == Kind.DOUBTED);
    String ifAccepted = lasting ? null : notes;
    return switch (gravest) {
      case SPOILS, DOUBTED ->
          new Judgement(Verdict.INCONCLUSIVE, words(grounds, "; ", gravest), null);
      case REGRESSION ->
          new Judgement(
              Verdict.REGRESSIONS, words(grounds, " ", Kind.REGRESSION, Kind.NOTE), ifAccepted);
      case UNTESTED, UNACCEPTED ->
          new Judgement(
              Verdict.INCONCLUSIVE,
              words(grounds, "; ", Kind.UNTESTED, Kind.UNACCEPTED)
                  + (notes.isEmpty() ? "" : ". " + notes),
              ifAccepted);
      case NOTE -> new Judgement(Verdict.CONSISTENT, notes, notes);
    };
  }

  private static String words(List<Ground> grounds, String separator, Kind... kinds) {
    Set<Kind> wanted = Set.of(kinds);
    return grounds.stream()
        .filter(it -> wanted.contains(it.kind()) && !it.words().isEmpty())
        .map(Ground::words)
        .collect(joining(separator));
  }
}
