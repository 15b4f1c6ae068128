package reprise.run;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a list of names covers in a run.
 *
 * @param requests how many of the undecidable ones
 * @param left the untested parts that it does not cover
 */
public record Accepted(long requests, List<UntestedPart> left) {
  public static Accepted by(
      Set<StatementName> names, Undecidable undecidable, List<UntestedPart> untested) {
    return new Accepted(
        undecidable.countOf(statements(names, untested)),
        untested.stream().filter(it -> !it.isIn(names)).toList());
  }

  public static Accepted everything(Counts counts) {
    return new Accepted(counts.undecidable(), List.of());
  }

  /** The names without those of statements that have an untested part which is not among them. */
  public static Set<StatementName> statements(
      Set<StatementName> names, List<UntestedPart> untested) {
    var statements = new HashSet<>(names);
    untested.stream()
        .filter(it -> !it.isIn(names))
        .forEach(it -> statements.remove(it.statement()));
    return statements;
  }
}
