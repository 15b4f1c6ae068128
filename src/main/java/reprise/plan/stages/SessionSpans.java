package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import reprise.capture.block.Flags;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.plan.format.Step;

/**
 * Where each session ends within a stretch of the capture. It also checks that key order leaves
 * each session's transactions whole, which fails if a key does not grow within its session.
 */
final class SessionSpans {
  private static final class Span {
    final int number;
    long last;

    /** The first request, or 0. This and the next fields pass over auxiliary steps in between. */
    long first;

    boolean firstOpens;
    boolean lastCloses;

    Span(int number) {
      this.number = number;
    }
  }

  private final Long2ObjectLinkedOpenHashMap<Span> spans = new Long2ObjectLinkedOpenHashMap<>();
  private final boolean checked;

  SessionSpans(boolean checked) {
    this.checked = checked;
  }

  /** Adds the next request, and returns a small number that stands for its session. */
  int add(long session, long id, int flags) {
    boolean opens = Flags.opens(flags);
    boolean closes = Flags.closes(flags);
    boolean aside = Flags.kind(flags) == Request.Kind.AUXILIARY && !opens && !closes;
    return extend(session, aside ? 0 : id, id, opens, closes).number;
  }

  /** Adds the spans of the next stretch, as {@link #write} wrote them. */
  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      extend(in.varint(), in.varint(), in.varint(), in.bool(), in.bool());
    }
  }

  /** Writes each session's span to its lane's writer, after a count. */
  void write(IntFunction<ByteWriter> lanes) {
    var counts = new int[Step.LANES];
    spans.keySet().forEach((long session) -> counts[Step.laneOf(session)]++);
    for (int lane = 0; lane < Step.LANES; lane++) {
      lanes.apply(lane).varint(counts[lane]);
    }
    spans.forEach(
        (session, span) ->
            lanes
                .apply(Step.laneOf(session))
                .varint(session)
                .varint(span.first)
                .varint(span.last)
                .bool(span.firstOpens)
                .bool(span.lastCloses));
  }

  /** Each session, by the ID of its last request. */
  NavigableMap<Long, Long> endings() {
    var endings = new TreeMap<Long, Long>();
    spans.forEach((session, span) -> endings.put(span.last, session));
    return endings;
  }

  private Span extend(long session, long first, long last, boolean opens, boolean closes) {
    Span span = spans.get(session);
    if (span == null) {
      span = new Span(spans.size());
      spans.put(session, span);
    }
    span.last = last;
    if (first != 0) {
      if (span.first == 0) {
        span.first = first;
        span.firstOpens = opens;
      } else if (checked && opens != span.lastCloses) {
        throw Failure.refused(
            "the capture's order breaks session %d: request %d %s"
                .formatted(
                    session,
                    first,
                    opens
                        ? "opens a transaction before the last one has ended"
                        : "continues a transaction that has ended"));
      }
      span.lastCloses = closes;
    }
    return span;
  }
}
