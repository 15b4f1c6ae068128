package reprise.postgres.analysis.effects;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reprise.postgres.result.SteadyColumns;

/**
 * What each part of a query's result depends on, so that a doubt about one column leaves the others
 * to be compared.
 *
 * @param rows what decides which rows it has
 * @param inputs as {@code columns}, but for the order in which its own aggregates take their rows
 * @param whole all that the query runs, even for a subquery's column that it does not use
 */
public record ResultParts(
    CodeEffects rows, List<CodeEffects> columns, List<CodeEffects> inputs, CodeEffects whole) {
  /** None if its rows are in doubt too. */
  public List<Integer> doubtedColumns(Predicate<CodeEffects> isInDoubt) {
    if (isInDoubt.test(rows) || !isInDoubt.test(whole)) {
      return List.of();
    }
    List<Integer> doubted =
        IntStream.range(0, columns.size())
            .filter(i -> isInDoubt.test(columns.get(i)))
            .boxed()
            .toList();
    return doubted.isEmpty() ? SteadyColumns.ALL_STEADY : doubted;
  }

  /** The columns that are in doubt only for the order in which they aggregate sure values. */
  public List<Integer> aggregatedColumns(Predicate<CodeEffects> isInDoubt) {
    return IntStream.range(0, columns.size())
        .filter(i -> isInDoubt.test(columns.get(i)) && !isInDoubt.test(inputs.get(i)))
        .boxed()
        .toList();
  }

  /** Those of a UNION ALL with a query that has as many columns. */
  public ResultParts append(ResultParts other) {
    List<CodeEffects> both =
        IntStream.range(0, columns.size())
            .mapToObj(i -> CodeEffects.of(columns.get(i), other.columns.get(i)))
            .toList();
    return new ResultParts(
        CodeEffects.of(rows, other.rows), both, both, CodeEffects.of(whole, other.whole));
  }
}
