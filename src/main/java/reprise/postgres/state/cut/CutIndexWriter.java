package reprise.postgres.state.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.model.Json;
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

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String prefix;
  private final ByteWriter spans = new ByteWriter();
  private final List<CutIndex.Range> spanParts = new ArrayList<>();
  private final List<SessionChange> changes = new ArrayList<>();
  private final List<Redefinition> redefinitions = new ArrayList<>();
  private final TreeMap<Long, CutIndex.Pin> pins = new TreeMap<>();
  private LongSummaryStatistics places = new LongSummaryStatistics();
  private Span previous = Span.ORIGIN;
  private int changeParts;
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
    if (first >= last) {
      return;
    }
    var pin = new CutIndex.Pin(first, last, what);
    for (Map.Entry<Long, CutIndex.Pin> other;
        (other = pins.lowerEntry(pin.last())) != null && other.getValue().last() > pin.first(); ) {
      pin = pin.and(other.getValue());
      pins.remove(other.getKey());
    }
    pins.put(pin.first(), pin);
  }

  /** Keeps cuts from after this step. */
  public void obstruct(long first, Supplier<String> why) {
    if (obstacle == null || first < obstacle.first()) {
      obstacle =
          Uncertainty.since(
              first, Uncertainty.Cause.UNDECODED_CHANGE, why.get(), Uncertainty.EVERY_TABLE);
    }
  }

  public void save() {
    flushSpans();
    flushChanges();
    put(
        CutIndex.HEAD,
        json(
            new CutIndex.Head(
                obstacle, spanParts, changeParts, List.copyOf(pins.values()), redefinitions)));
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
    put(CutIndex.changesKey(changeParts++), json(changes));
    changes.clear();
  }

  private static ByteWriter json(Object value) {
    return new ByteWriter().raw(Json.MAPPER.writeValueAsBytes(value));
  }

  private void put(String key, ByteWriter bytes) {
    loop.put(vault, folder, prefix + key, Packing.of(bytes));
  }
}
