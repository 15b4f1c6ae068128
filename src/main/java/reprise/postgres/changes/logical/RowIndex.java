package reprise.postgres.changes.logical;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Reloadable;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Snapshot;

/**
 * Finds a transaction's row changes by its ID. It is quick if those that are asked for lie close
 * together. Several threads may use it at once.
 */
public final class RowIndex implements Reloadable {
  private static final int CACHED_PARTS = 64;
  private static final int PARTS_AHEAD = 4;
  private static final int MAX_PARTS_EACH = 128;

  private static final ThreadLocal<ChangeParser> PARSERS =
      ThreadLocal.withInitial(ChangeParser::new);

  /** {@code micros} is the server's clock just before it committed. */
  public record Commit(long xid, long micros, List<RowChange> changes) {
    /** Those from one position of the log up to another. */
    public List<RowChange> between(long from, long to) {
      return changes.subList(countBefore(from), countBefore(to));
    }

    private int countBefore(long position) {
      return -1
          - Collections.binarySearch(
              changes, changes.getFirst(), (it, _) -> it.position() < position ? -1 : 1);
    }

    public String describe() {
      return "transaction %d at %s".formatted(xid, Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }
  }

  public RowKeys keys;

  public RowLog log;
  private final Snapshot first;
  private final PartIndex parts;

  /** The least recently used goes first. By frequency, a part that is read ahead would. */
  private transient Int2ObjectLinkedOpenHashMap<CompletableFuture<Int2ObjectMap<byte[]>>> cache =
      new Int2ObjectLinkedOpenHashMap<>();

  /** The last parts that {@link #parts} has read, which are likely to be wanted next. */
  private transient Map<Integer, byte[]> justRead = new ConcurrentHashMap<>();

  private int furthest;

  /** It has those that {@code first} does not see. It reads the whole log at once. */
  public RowIndex(RowLog log, Snapshot first) {
    this(log, first, new PartIndex(first, log.parts()));
    log.blobs().forEachOrdered(parts::add);
  }

  private RowIndex(RowLog log, Snapshot first, PartIndex parts) {
    this.log = log;
    this.first = first;
    this.parts = parts;
    keys = log.keys;
  }

  /** One that reads the log only as far as it is asked, and as this process has not yet. */
  public static RowIndex onDemand(RowLog log, Snapshot first) {
    return new RowIndex(log, first, PartIndex.shared(log, first));
  }

  /** Takes the log again, with further parts or other keys. Nothing may be asked meanwhile. */
  public void extend(RowLog longer) {
    parts.expect(longer.parts());
    longer.blobs(log.parts(), longer.parts()).forEachOrdered(parts::add);
    log = longer;
    keys = longer.keys;
  }

  /** Says that lower IDs will hardly be asked for. Nothing may be asked meanwhile. */
  public void forgetBelow(long xid) {
    parts.forgetBelow(xid);
  }

  @Override
  public void reloaded() {
    cache = new Int2ObjectLinkedOpenHashMap<>();
    justRead = new ConcurrentHashMap<>();
  }

  /** Whether it committed changes to rows. */
  public boolean has(long xid) {
    return parts.firstPartOf(xid, this::readForIndex) >= 0;
  }

  /** Whether its changes take more than that as text. */
  public boolean exceeds(long xid, long bytes) {
    long left = bytes;
    int part = parts.firstPartOf(xid, this::readForIndex);
    for (; left >= 0 && part >= 0 && part < log.parts(); part++) {
      byte[] lines = lines(part, xid);
      if (lines == null) {
        break;
      }
      left -= lines.length;
    }
    return left < 0;
  }

  /** Empty if it has none, or too many to hold in memory, or one in an unknown form. */
  public Optional<Commit> find(long xid) {
    int part = parts.firstPartOf(xid, this::readForIndex);
    if (part < 0) {
      return Optional.empty();
    }
    Part.Piece head = parse(Objects.requireNonNull(lines(part, xid)));
    if (head == null) {
      return Optional.empty();
    }
    var changes = new ArrayList<>(head.changes());
    long committed = head.committedMicros();
    if (committed == 0) {
      for (Part.Piece piece : rest(part, xid).parallelStream().map(RowIndex::parse).toList()) {
        if (piece == null) {
          return Optional.empty();
        }
        changes.addAll(piece.changes());
        committed = piece.committedMicros();
      }
    }
    return committed == 0
        ? Optional.empty()
        : Optional.of(new Commit(xid, Math.max(first.clock(), committed), changes));
  }

  /** As {@link #find}, but one that is too large for that has {@link LargeChanges}. */
  public Optional<Commit> findOfAnySize(long xid) {
    return find(xid).or(() -> findLarge(xid));
  }

  private Optional<Commit> findLarge(long xid) {
    int from = parts.firstPartOf(xid, this::readForIndex);
    var ends = new IntArrayList();
    for (int part = from, count = 0; from >= 0 && part < log.parts(); part++) {
      byte[] lines = lines(part, xid);
      Part.Piece piece = lines == null ? null : parse(lines);
      if (piece == null || piece.changes().size() > Integer.MAX_VALUE - count) {
        break;
      }
      count += piece.changes().size();
      ends.add(count);
      if (piece.committedMicros() != 0) {
        var changes =
            new LargeChanges(
                ends,
                it ->
                    Part.piece(Objects.requireNonNull(lines(from + it, xid)), PARSERS.get())
                        .changes());
        return Optional.of(
            new Commit(xid, Math.max(first.clock(), piece.committedMicros()), changes));
      }
    }
    return Optional.empty();
  }

  /** A large transaction's lines in the parts after its first. None if there are too many. */
  private List<byte[]> rest(int firstPart, long xid) {
    var rest = new ArrayList<byte[]>();
    for (int part = firstPart + 1; part < log.parts(); part++) {
      byte[] lines = lines(part, xid);
      if (lines == null) {
        break;
      } else if (part - firstPart == MAX_PARTS_EACH) {
        return List.of();
      }
      rest.add(lines);
    }
    return rest;
  }

  /** Null for lines in an unknown form. */
  private static Part.@Nullable Piece parse(byte[] lines) {
    try {
      return Part.piece(lines, PARSERS.get());
    } catch (Failure unknownForm) {
      return null;
    }
  }

  private Stream<byte[]> readForIndex(int from, int to) {
    justRead.clear();
    List<byte[]> blobs = log.blobs(from, to).toList();
    for (int part = from; part < to; part++) {
      justRead.put(part, blobs.get(part - from));
    }
    return blobs.stream();
  }

  private byte @Nullable [] lines(int part, long xid) {
    return OffLoop.await(pieces(part)).get((int) xid);
  }

  /** Whoever first comes to a part has the next ones read, so that nobody waits for those. */
  private synchronized CompletableFuture<Int2ObjectMap<byte[]>> pieces(int part) {
    furthest = Math.max(furthest, part);
    while (furthest < Math.min(part + PARTS_AHEAD, log.parts() - 1)) {
      var _ = load(++furthest);
    }
    return load(part);
  }

  private CompletableFuture<Int2ObjectMap<byte[]>> load(int part) {
    CompletableFuture<Int2ObjectMap<byte[]>> pieces = cache.getAndMoveToLast(part);
    if (pieces == null) {
      pieces =
          CompletableFuture.supplyAsync(
              () ->
                  Part.split(
                      Objects.requireNonNullElseGet(justRead.remove(part), () -> log.blob(part))),
              Thread::startVirtualThread);
      var _ = cache.put(part, pieces);
      if (cache.size() > CACHED_PARTS) {
        var _ = cache.removeFirst();
      }
    }
    return pieces;
  }
}
