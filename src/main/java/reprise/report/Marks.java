package reprise.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The seconds by which half of some things had happened, 90% of them, and the last. */
public record Marks(double half, double most, double last) {
  static <T> Marks of(List<T> events, ToDoubleFunction<T> time, ToLongFunction<T> count) {
    List<T> sorted = events.stream().sorted(Comparator.comparingDouble(time)).toList();
    return new Marks(
        reached(50, sorted, time, count),
        reached(90, sorted, time, count),
        reached(100, sorted, time, count));
  }

  private static <T> double reached(
      int percent, List<T> sorted, ToDoubleFunction<T> time, ToLongFunction<T> count) {
    long left = Math.ceilDiv(percent * sorted.stream().mapToLong(count).sum(), 100);
    for (T event : sorted) {
      left -= count.applyAsLong(event);
      if (left <= 0) {
        return time.applyAsDouble(event);
      }
    }
    return 0;
  }
}
