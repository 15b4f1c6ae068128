package reprise.postgres.state.cut;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.postgres.changes.logical.EmptyPlaces;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;

/** Keeps up with the cuts of one generation of a capture that records. Use it off the loop. */
public final class GrowingCuts {
  private static final int READS_AT_ONCE = 8;

  private final CaptureStart start;
  private final Generation generation;
  private final List<CutIndex.Range> spanParts = new ArrayList<>();
  private final List<Long> changeStarts = new ArrayList<>();
  private final List<Redefinition> redefinitions = new ArrayList<>();
  private final Pins pins = new Pins();
  private final EmptyPlaces empty = new EmptyPlaces();
  private final SessionHistories histories = new SessionHistories();
  private @Nullable CutSegment newest;
  private int segments;

  /**
   * The index so far.
   *
   * @param end it has all transactions that begin before this request
   */
  public record Prefix(CutIndex index, long end, RowLog rows, List<Uncertainty> taints) {}

  public GrowingCuts(CaptureStart start, Generation generation) {
    this.start = start;
    this.generation = generation;
  }

  /** Empty until the first segment has been ordered. */
  public synchronized Optional<Prefix> readOn() {
    String keys = generation.prefix() + CutSegment.KEYS;
    int stored = start.loop.call(() -> start.vault.keys(start.folder, keys)).size();
    IntStream.range(segments, stored)
        .boxed()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::read))
        .forEachOrdered(this::add);
    return Optional.ofNullable(newest).map(this::upTo);
  }

  private CutSegment read(int number) {
    return CutIndex.json(
        start.loop.require(start.vault, start.folder, generation.prefix() + CutSegment.key(number)),
        CutSegment.class);
  }

  private void add(CutSegment segment) {
    CutIndex.Head added = segment.added();
    spanParts.addAll(added.spanParts());
    changeStarts.addAll(requireNonNull(added.changeStarts()));
    redefinitions.addAll(requireNonNull(added.redefinitions()));
    added.pins().forEach(pins::add);
    empty.add(segment.empty());
    newest = segment;
    segments++;
  }

  private Prefix upTo(CutSegment last) {
    var withHeld = new Pins();
    Stream.concat(pins.inOrder().stream(), last.held().stream()).forEach(withHeld::add);
    var head =
        new CutIndex.Head(
            last.added().firstObstacle(),
            List.copyOf(spanParts),
            changeStarts.size(),
            withHeld.inOrder(),
            List.copyOf(redefinitions),
            List.copyOf(changeStarts));
    var index =
        new CutIndex(
            start.loop,
            start.vault,
            start.folder,
            generation.prefix(),
            head,
            empty.soFar(),
            histories);
    return new Prefix(
        index,
        index.idOf(last.known()),
        new RowLog(start.loop, start.vault, start.folder, last.rows()),
        last.taints());
  }
}
