package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What each part of a query's result depends on, so that a doubt about one column leaves the others
 * to be compared.
 *
 * @param rows what decides which rows it has
 */
record ResultParts(List<Part> rows, List<Part> columns) {
  record Part(Set<Doubt> doubts, List<Effects.Access> reads) {
    boolean isInDoubt(Set<Doubt> ignored, Predicate<Effects.Access> isTainted) {
      return !ignored.containsAll(doubts) || reads.stream().anyMatch(isTainted);
    }
  }

  /** None if its rows are in doubt too. */
  List<Integer> doubtedColumns(Set<Doubt> ignored, Predicate<Effects.Access> isTainted) {
    return rows.stream().anyMatch(part -> part.isInDoubt(ignored, isTainted))
        ? List.of()
        : IntStream.range(0, columns.size())
            .filter(i -> columns.get(i).isInDoubt(ignored, isTainted))
            .boxed()
            .toList();
  }
}
