package reprise.postgres.state.cut;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.Json;
import reprise.postgres.changes.logical.EmptyPlaces;
import reprise.postgres.changes.logical.Xids;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Caches;
import reprise.vault.Vault;

/**
 * Tells where a capture can be cut, which commits come before a cut, and what crosses it. It is
 * stored by the steps' places, some of which stay empty, and answers in request IDs.
 */
public final class CutIndex {
  public static final String KEYS = "postgres/cuts/";
  static final String HEAD = KEYS + "head";
  private static final long COMMITS_SORTED_AT_ONCE = 2_000_000;
  private static final int READS_AT_ONCE = 8;

  /** The lowest and the highest place in a part's spans. */
  record Range(long first, long last) {}

  /** No cut may lie between these two steps, since a session has {@code what}. */
  public record Pin(long first, long last, String what) {
    boolean forbids(long cut) {
      return first < cut && cut <= last;
    }

    Pin and(Pin other) {
      boolean longer = last - first > other.last - other.first;
      return new Pin(
          Math.min(first, other.first), Math.max(last, other.last), longer ? what : other.what);
    }
  }

  /**
   * @param firstObstacle by places
   * @param redefinitions null before version 8
   * @param changeStarts the lowest place in each part of the sessions' changes, from version 14 on
   */
  record Head(
      @Nullable Uncertainty firstObstacle,
      List<Range> spanParts,
      int changeParts,
      List<Pin> pins,
      @Nullable List<Redefinition> redefinitions,
      @Nullable List<Long> changeStarts) {}

  /** Before version 8 an obstacle was a sentence, and no cuts were noted beside it. */
  private record EarlierHead(@Nullable String obstacle) {}

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String prefix;
  private final Head head;
  private final LongUnaryOperator ids;
  private final SessionHistories histories;

  /** A slice asks about each of its cuts several times, and a part has many spans. */
  private final Cache<Long, List<Span>> openAt = Caches.ofSize(64);

  CutIndex(
      OffLoop loop,
      Vault vault,
      String folder,
      String prefix,
      Head head,
      EmptyPlaces empty,
      SessionHistories histories) {
    this.prefix = prefix;
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.head = head;
    this.histories = histories;
    ids = empty.ids();
  }

  /** Empty if the capture has no row changes, or is from an earlier release. */
  public static Optional<CutIndex> open(OffLoop loop, Vault vault, String folder, String prefix) {
    return loop.call(() -> vault.get(folder, prefix + HEAD))
        .map(
            blob -> {
              String earlier = json(blob, EarlierHead.class).obstacle;
              if (earlier != null && !earlier.isEmpty()) {
                throw Cuts.none(earlier);
              }
              return new CutIndex(
                  loop,
                  vault,
                  folder,
                  prefix,
                  json(blob, Head.class),
                  EmptyPlaces.read(loop, vault, folder, prefix),
                  new SessionHistories());
            });
  }

  static String spansKey(int part) {
    return KEYS + "spans/%08d".formatted(part);
  }

  static String changesKey(int part) {
    return KEYS + "sessions/%08d".formatted(part);
  }

  /**
   * The first change that cannot be repeated. It reaches back to the transactions that are open
   * then, since a slice runs until its own have ended. The last cut lies just before it.
   */
  public Optional<Uncertainty> obstacle() {
    return Optional.ofNullable(head.firstObstacle)
        .map(
            it -> {
              long own = ids.applyAsLong(it.first());
              long first = across(own).stream().mapToLong(Span::first).reduce(own, Math::min);
              return Uncertainty.since(first, it.cause(), it.detail(), it.tables());
            });
  }

  long idOf(long place) {
    return ids.applyAsLong(place);
  }

  /** In their order. */
  public List<Redefinition> redefinitions() {
    return Objects.requireNonNullElse(head.redefinitions, List.<Redefinition>of()).stream()
        .map(it -> it.renumbered(ids))
        .sorted(Comparator.comparingLong(Redefinition::at))
        .toList();
  }

  /** Whether any transaction begins before this request. */
  public boolean hasWorkBefore(long request) {
    return head.spanParts.stream().anyMatch(it -> ids.applyAsLong(it.first) < request);
  }

  /** The one that forbids a cut before this request. It reaches back to a cut that none forbids. */
  public Optional<Pin> pinAt(long cut) {
    Pin whole = null;
    for (Pin stored : head.pins.reversed()) {
      var pin = new Pin(ids.applyAsLong(stored.first), ids.applyAsLong(stored.last), stored.what);
      if (pin.forbids(whole == null ? cut : whole.first)) {
        whole = whole == null ? pin : whole.and(pin);
      }
    }
    return Optional.ofNullable(whole);
  }

  /** The transactions that are open at a cut. */
  public List<Span> across(long cut) {
    return openAt.get(cut, _ -> spans(cut, cut).filter(it -> it.crosses(cut)).toList());
  }

  /** The IDs of those that commit row changes from one cut up to another, in their order. */
  public LongStream commits(long from, long to) {
    return LongStream.iterate(from, it -> it < to, it -> it + COMMITS_SORTED_AT_ONCE)
        .flatMap(
            low -> {
              long high = Math.min(to, low + COMMITS_SORTED_AT_ONCE) - 1;
              return spans(low, high)
                  .filter(it -> it.xid() != 0 && low <= it.commit() && it.commit() <= high)
                  .sorted(Comparator.comparingLong(Span::commit))
                  .mapToLong(Span::xid);
            });
  }

  /** The same in no order, on several threads. */
  void addCommits(long from, long to, Xids commits) {
    partsWith(from, to - 1)
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE,
                part ->
                    spansIn(part).stream()
                        .filter(it -> it.xid() != 0 && from <= it.commit() && it.commit() < to)
                        .mapToLong(Span::xid)
                        .toArray()))
        .flatMapToLong(LongStream::of)
        .forEachOrdered(commits::add);
  }

  /** For each session that is connected at a cut, what brings a new one to its state. */
  public Map<Long, List<SessionChange>> sessionsAt(long cut) {
    List<Long> starts = head.changeStarts;
    int parts = head.changeParts;
    while (starts != null && parts > 0 && ids.applyAsLong(starts.get(parts - 1)) >= cut) {
      parts--;
    }
    return histories.at(
        cut,
        parts,
        it -> ids.applyAsLong(it.place()) < cut,
        part -> List.of(json(blob(changesKey(part)), SessionChange[].class)));
  }

  /** At least those that overlap these requests. */
  private Stream<Span> spans(long low, long high) {
    return partsWith(low, high)
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::spansIn))
        .flatMap(List::stream);
  }

  private Stream<Integer> partsWith(long low, long high) {
    return IntStream.range(0, head.spanParts.size())
        .filter(part -> ids.applyAsLong(head.spanParts.get(part).first) <= high)
        .filter(part -> ids.applyAsLong(head.spanParts.get(part).last) >= low)
        .boxed();
  }

  private List<Span> spansIn(int part) {
    var spans = new ArrayList<Span>();
    Span span = Span.ORIGIN;
    for (ByteReader in = Packing.unpack(new ByteReader(blob(spansKey(part)))); in.hasMore(); ) {
      span = Span.readAfter(span, in);
      spans.add(span.renumbered(ids));
    }
    return spans;
  }

  private byte[] blob(String key) {
    return loop.require(vault, folder, prefix + key);
  }

  static <T> T json(byte[] blob, Class<T> type) {
    ByteReader in = Packing.unpack(new ByteReader(blob));
    return Json.MAPPER.readValue(in.raw(in.remaining()), type);
  }
}
