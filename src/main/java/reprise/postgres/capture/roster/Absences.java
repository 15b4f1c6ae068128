package reprise.postgres.capture.roster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import reprise.capture.Gap;

/**
 * The times in which a gateway is known to have served nobody. A life listens for {@link
 * Enrolment#BRIEFLY} before it serves without word, so a refused connection vouches for that long.
 */
final class Absences {
  private static final int MAX_SPANS = 100;

  /** In microseconds since 1970. */
  record Span(long from, long to) {}

  private final Deque<Span> spans = new ArrayDeque<>();
  private long untilNanos;

  /** Its port has just refused a connection, which was asked for at {@code askedNanos}. */
  void refused(long askedNanos, long nowNanos, long nowMicros) {
    long from = lasts(nowNanos) ? spans.removeLast().from : nowMicros;
    untilNanos = askedNanos + Enrolment.BRIEFLY.toNanos();
    spans.addLast(new Span(from, nowMicros + (untilNanos - nowNanos) / 1000));
    if (spans.size() > MAX_SPANS) {
      spans.removeFirst();
    }
  }

  /** One that lasts has no end, so it covers all until now by any clock. */
  List<Span> soFar(long nowNanos) {
    var all = new ArrayList<>(spans);
    if (lasts(nowNanos)) {
      all.add(new Span(all.removeLast().from, Long.MAX_VALUE));
    }
    return all;
  }

  private boolean lasts(long nowNanos) {
    return !spans.isEmpty() && nowNanos - untilNanos <= 0;
  }

  /** What is left of a lost life's gap, outside the absences after it was {@code gone}. */
  static List<Gap> cutOutOf(Gap gap, long gone, List<Span> absences) {
    var left = new ArrayList<Gap>();
    long from = gap.fromMicros();
    for (Span span : absences.stream().sorted(Comparator.comparingLong(Span::from)).toList()) {
      long begins = Math.max(span.from, gone);
      if (begins < Math.min(span.to, gap.toMicros())) {
        if (begins > from || left.isEmpty()) {
          left.add(gap.between(from, begins));
        }
        from = Math.max(from, span.to);
      }
    }
    if (from < gap.toMicros() || left.isEmpty()) {
      left.add(gap.between(from, gap.toMicros()));
    }
    return left;
  }
}
