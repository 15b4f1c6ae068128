package reprise.postgres.objects;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import reprise.postgres.server.SteadyColumns;

/**
 * What each part of a query's result depends on, so that a doubt about one column leaves the others
 * to be compared.
 *
 * @param rows what decides which rows it has
 * @param inputs as {@code columns}, but for the order in which its own aggregates take their rows
 * @param whole all that the query runs, even for a subquery's column that it does not use
 */
record ResultParts(Trace rows, List<Trace> columns, List<Trace> inputs, Trace whole) {
  /** None if its rows are in doubt too. */
  List<Integer> doubtedColumns(Predicate<Trace> isInDoubt) {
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
  List<Integer> aggregatedColumns(Predicate<Trace> isInDoubt) {
    return IntStream.range(0, columns.size())
        .filter(i -> isInDoubt.test(columns.get(i)) && !isInDoubt.test(inputs.get(i)))
        .boxed()
        .toList();
  }

  /** Those of a UNION ALL with a query that has as many columns. */
  ResultParts append(ResultParts other) {
    List<Trace> both =
        IntStream.range(0, columns.size())
            .mapToObj(i -> Trace.of(columns.get(i), other.columns.get(i)))
            .toList();
    return new ResultParts(Trace.of(rows, other.rows), both, both, Trace.of(whole, other.whole));
  }
}
