package reprise.postgres.rows;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import reprise.model.ByteReader;
import reprise.model.Failure;
import reprise.postgres.raw.Snapshot;

/**
 * Finds a transaction's row changes by its ID. It takes 4 bytes for each ID of the window, and is
 * quick if those that are asked for lie close together. Several threads may use it at once.
 */
public final class RowIndex {
  private static final int CACHED_PARTS = 64;
  private static final int MAX_PARTS_EACH = 128;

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

  public final RowKeys keys;

  public final RowLog log;
  private final Snapshot first;

  /** For each ID from the first snapshot's lowest on, its first part plus one, or 0. */
  private final IntArrayList firstParts;

  private final Int2ObjectLinkedOpenHashMap<Int2ObjectMap<byte[]>> cache =
      new Int2ObjectLinkedOpenHashMap<>();

  /** It has those that {@code first} does not see. */
  public RowIndex(RowLog log, Snapshot first) {
    this.log = log;
    this.first = first;
    keys = log.keys;
    firstParts = firstParts(log.blobs().iterator(), first);
  }

  static IntArrayList firstParts(Iterator<byte[]> blobs, Snapshot first) {
    var found = new IntArrayList();
    for (int part = 0; blobs.hasNext(); part++) {
      IntList xids = Part.xids(new ByteReader(blobs.next()));
      for (int i = 0; i < xids.size(); i++) {
        long xid = first.widen(xids.getInt(i));
        if (first.sees(xid)) {
          continue;
        }
        int place = place(first, xid);
        while (found.size() <= place) {
          found.add(0);
        }
        if (found.getInt(place) == 0) {
          found.set(place, part + 1);
        }
      }
    }
    return found;
  }

  /** Whether it committed changes to rows. */
  public boolean has(long xid) {
    return !first.sees(xid)
        && place(first, xid) < firstParts.size()
        && firstParts.getInt(place(first, xid)) > 0;
  }

  /** Empty if it has none, or too many to hold in memory, or one in an unknown form. */
  public Optional<Commit> find(long xid) {
    var changes = new ArrayList<RowChange>();
    for (int i = 0; has(xid) && i < MAX_PARTS_EACH; i++) {
      byte[] lines = lines(firstParts.getInt(place(first, xid)) - 1 + i, xid);
      Part.Piece piece;
      try {
        piece = Part.piece(lines);
      } catch (Failure unknownForm) {
        return Optional.empty();
      }
      changes.addAll(piece.changes());
      if (piece.committedMicros() != 0) {
        return Optional.of(
            new Commit(xid, Math.max(first.clock(), piece.committedMicros()), changes));
      }
    }
    return Optional.empty();
  }

  private synchronized byte[] lines(int part, long xid) {
    Int2ObjectMap<byte[]> pieces = cache.getAndMoveToLast(part);
    if (pieces == null) {
      pieces = Part.split(log.blob(part));
      cache.put(part, pieces);
      if (cache.size() > CACHED_PARTS) {
        cache.removeFirst();
      }
    }
    return Objects.requireNonNull(pieces.get((int) xid));
  }

  private static int place(Snapshot first, long xid) {
    return Math.toIntExact(xid - first.lowestUnseen());
  }
}
