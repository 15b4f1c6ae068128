package reprise.postgres.state.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.model.Json;
import reprise.postgres.changes.logical.EmptyPlaces;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.vault.Vault;

/** Takes from the ordering pass what a {@link CutIndex} tells. Steps are given by their places. */
public final class CutIndexWriter {
  private static final int SPAN_BYTES = 1 << 20;
  private static final int CHANGES_IN_A_PART = 4096;

  /** Every later slice runs them one by one, which for so many takes about a minute. */
  private static final int MOST_REDEFINITIONS = 500;

  /** How much of it the segments so far have. */
  private record Saved(
      int segments, int spanParts, int changeParts, int redefinitions, long places) {}

  /**
   * The order at a segment's end.
   *
   * @param settled the place after the segment
   * @param oldestOpen the first place of any transaction that has not been added
   * @param held the pins of what sessions still have
   */
  public record Seam(long settled, long oldestOpen, List<CutIndex.Pin> held) {}

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String prefix;
  private final ByteWriter spans = new ByteWriter();
  private final List<CutIndex.Range> spanParts = new ArrayList<>();
  private final List<SessionChange> changes = new ArrayList<>();
  private final List<Redefinition> redefinitions = new ArrayList<>();
  private final Pins pins = new Pins();
  private final Pins pinsOfSegment = new Pins();

  /** The lowest place in each part of the changes. */
  private final List<Long> changeStarts = new ArrayList<>();

  private Saved saved = new Saved(0, 0, 0, 0, 0);
  private LongSummaryStatistics places = new LongSummaryStatistics();
  private Span previous = Span.ORIGIN;

  private @Nullable Uncertainty obstacle;

  public CutIndexWriter(CaptureStart capture, Generation order) {
    loop = capture.loop;
    vault = capture.vault;
    folder = capture.folder;
    prefix = order.prefix();
  }

  public void add(Span span) {
    span.writeAfter(previous, spans);
    previous = span;
    places.accept(span.first());
    places.accept(span.last());
    if (spans.size() >= SPAN_BYTES) {
      flushSpans();
    }
  }

  /** A session's must come in their order. */
  public void add(SessionChange change) {
    changes.add(change);
    if (changes.size() == CHANGES_IN_A_PART) {
      flushChanges();
    }
  }

  /** Returns false if it has too many. */
  public boolean offer(Redefinition redefinition) {
    return redefinitions.size() < MOST_REDEFINITIONS && redefinitions.add(redefinition);
  }

  /** Keeps cuts from between two steps, while a session has {@code what}. */
  public void pin(long first, long last, String what) {
    if (first < last) {
      var pin = new CutIndex.Pin(first, last, what);
      pins.add(pin);
      pinsOfSegment.add(pin);
    }
  }

  /** Keeps cuts from after this step. */
  public void obstruct(long first, Supplier<String> why) {
    if (obstacle == null || first < obstacle.first()) {
      obstacle =
          Uncertainty.since(
              first, Uncertainty.Cause.UNDECODED_CHANGE, why.get(), Uncertainty.EVERY_TABLE);
    }
  }

  /** Comes before the segment is published. */
  public void saveSegment(Seam seam, EmptyPlaces empty, RowLog rows, List<Uncertainty> taints) {
    flushSpans();
    flushChanges();
    var added =
        new CutIndex.Head(
            obstacle,
            spanParts.subList(saved.spanParts, spanParts.size()),
            changeStarts.size(),
            pinsOfSegment.inOrder(),
            redefinitions.subList(saved.redefinitions, redefinitions.size()),
            changeStarts.subList(saved.changeParts, changeStarts.size()));
    put(
        CutSegment.key(saved.segments),
        json(
            new CutSegment(
                added,
                Math.min(seam.settled, seam.oldestOpen),
                seam.held,
                empty.piece(saved.places, seam.settled),
                rows.seal,
                taints)));
    pinsOfSegment.clear();
    saved =
        new Saved(
            saved.segments + 1,
            spanParts.size(),
            changeStarts.size(),
            redefinitions.size(),
            seam.settled);
  }

  public void save() {
    flushSpans();
    flushChanges();
    put(
        CutIndex.HEAD,
        json(
            new CutIndex.Head(
                obstacle,
                spanParts,
                changeStarts.size(),
                pins.inOrder(),
                redefinitions,
                changeStarts)));
  }

  private void flushSpans() {
    if (spans.size() > 0) {
      put(CutIndex.spansKey(spanParts.size()), spans);
      spanParts.add(new CutIndex.Range(places.getMin(), places.getMax()));
      spans.truncate(0);
      places = new LongSummaryStatistics();
      previous = Span.ORIGIN;
    }
  }

  private void flushChanges() {
    if (!changes.isEmpty()) {
      put(CutIndex.changesKey(changeStarts.size()), json(changes));
      changeStarts.add(changes.stream().mapToLong(SessionChange::place).min().orElseThrow());
      changes.clear();
    }
  }

  private static ByteWriter json(Object value) {
    return new ByteWriter().raw(Json.MAPPER.writeValueAsBytes(value));
  }

  private void put(String key, ByteWriter bytes) {
    loop.put(vault, folder, prefix + key, Packing.of(bytes));
  }
}
