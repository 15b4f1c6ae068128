package reprise.store.kv;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.TableDigests.Digest;

/**
 * One partition of the rows, with every version that a snapshot may still read. It applies the log
 * in order. A leaf drops its old versions when it runs out of room, so most writes leave no work.
 *
 * <p>Whatever the log says to keep, it gives up the oldest snapshots rather than outgrow its limit.
 */
public final class VersionedRows {
  private static final byte[] FIRST_KEY = {};
  private static final int SWEEPS_PER_HORIZON = 2048;

  private final BiPredicate<String, byte[]> holds;
  private final HistoryLimit limit;

  /** Each table's trees, by the timestamp of the clearing that began them. */
  private final Map<String, NavigableMap<Long, RowTree>> tables = new HashMap<>();

  private final NavigableSet<String> names = new TreeSet<>();
  private final PriorityQueue<Sweep> sweeps =
      new PriorityQueue<>(Comparator.comparingLong(Sweep::due));
  private final ArrayDeque<Clearing> clearings = new ArrayDeque<>();
  private final Drops drops = new Drops();
  private final byte[] scratch = new byte[2 * RowTree.LEAF_BYTES];
  private Retention retention = Retention.EVERYTHING;
  private long timestamp;
  private int newSweeps;

  // What the record that is being applied has written here, and replaced.
  private long writtenBytes;
  private long replacedBytes;

  /** A leaf that may never fill up again, and has garbage once the horizon reaches {@code due}. */
  private record Sweep(RowTree tree, Leaf leaf, long due) {}

  private record Clearing(NavigableMap<Long, RowTree> trees, long timestamp) {}

  /** A place in a walk over all tables. */
  public record Cursor(String table, long clearedAt, byte[] key) {
    public static final Cursor START = new Cursor("", 0, FIRST_KEY);
  }

  /** A step of such a walk. {@code next} is null after the last. */
  public record Step<T>(T found, @Nullable Cursor next) {}

  /** {@code cut} tells that a limit ended the scan, so that more rows may follow. */
  public record Scanned(List<Row> rows, boolean cut) {}

  /** Versions for a checkpoint. They lack some that snapshots below the horizon saw. */
  public record Image(List<RowPage> pages, long horizon) {}

  /**
   * @param holds says which tables' keys belong to this partition
   * @param historyBytes how much it may keep for old snapshots
   */
  public VersionedRows(BiPredicate<String, byte[]> holds, long historyBytes) {
    this.holds = holds;
    this.limit = new HistoryLimit(historyBytes);
  }

  /** The oldest snapshot that it can serve. */
  public long horizon() {
    return retention.horizon();
  }

  /** The size of all versions that it holds. */
  public long bytes() {
    return sum(RowTree::bytes);
  }

  /** The same with the leaves' slack. It visits every leaf. */
  long heapBytes() {
    return sum(RowTree::heapBytes);
  }

  private long sum(ToLongFunction<RowTree> size) {
    long bytes = 0;
    for (NavigableMap<Long, RowTree> trees : tables.values()) {
      for (RowTree tree : trees.values()) {
        bytes += size.applyAsLong(tree);
      }
    }
    return bytes;
  }

  /** The size of its latest rows, and what these writes to its own keys would do to it. */
  public RowSizes measure(WriteSet planned) {
    long growth = 0;
    for (WriteSet.TableWrites writes : planned.tables()) {
      RowTree tree = readable(Long.MAX_VALUE, writes.table());
      boolean clears = writes.scope() == WriteSet.Scope.CLEAR;
      growth -= tree != null && clears ? tree.liveBytes() : 0;
      // Emptying or dropping a table must work in a full store, whatever it does to the catalog.
      for (WriteSet.Change change :
          writes.table().equals(Storage.CATALOG) ? List.<WriteSet.Change>of() : writes.changes()) {
        byte[] value = change.value();
        growth += value == null ? 0 : RowSizes.of(change.key().length, value.length);
        growth -= tree == null || clears ? 0 : tree.liveBytes(change.key());
      }
    }
    return new RowSizes(liveBytes(), growth);
  }

  /** The size of its latest rows. */
  public long liveBytes() {
    return tables.values().stream()
        .mapToLong(trees -> trees.lastEntry().getValue().liveBytes())
        .sum();
  }

  /** That of the last commit applied. */
  public long timestamp() {
    return timestamp;
  }

  public void apply(LogRecord record) {
    switch (record) {
      case LogRecord.Committed commit ->
          commit.writes().tables().forEach(writes -> write(writes, commit.timestamp()));
      case LogRecord.Loaded load -> load(load.rows(), load.timestamp());
      case LogRecord.LoadedPage load -> {
        String table = load.rows().table();
        RowTree tree = trees(table).lastEntry().getValue();
        load.rows()
            .forEach(
                (key, _, value) -> put(table, tree, key, load.timestamp(), Leaf.Value.of(value)));
      }
      case LogRecord.Origin origin -> {
        if (origin.empty()) {
          tables.clear();
          names.clear();
          sweeps.clear();
          clearings.clear();
        }
        retain(origin.retention(), SWEEPS_PER_HORIZON);
      }
      case LogRecord.Horizon horizon -> retain(horizon.retention(), SWEEPS_PER_HORIZON);
      default -> {}
    }
    if (record instanceof LogRecord.Timed timed) {
      timestamp = timed.timestamp();
      keepWithinLimit(timestamp);
    }
    drops.takeUpTo(horizon(), this::forget);
  }

  /**
   * Lets go of the rows that a record will replace or remove once it is applied. If there are any,
   * that gives up the snapshots before it. Call {@link #sweep} after the last such record.
   */
  public void evictFor(LogRecord later) {
    switch (later) {
      case LogRecord.Committed commit -> {
        for (WriteSet.TableWrites writes : commit.writes().tables()) {
          if (writes.scope() == WriteSet.Scope.CLEAR) {
            evictAll(writes.table(), commit.timestamp());
          }
          writes.changes().forEach(it -> evict(writes.table(), it.key(), commit.timestamp()));
        }
      }
      case LogRecord.Loaded load ->
          load.rows()
              .forEach(
                  (table, emptied) -> {
                    if (emptied) {
                      evictAll(table, load.timestamp());
                    }
                    return (bytes, at, length, _, _) ->
                        evict(table, Arrays.copyOfRange(bytes, at, at + length), load.timestamp());
                  });
      case LogRecord.Origin origin when origin.empty() ->
          names.forEach(table -> evictAll(table, origin.timestamp()));
      default -> {}
    }
  }

  /** Frees all that no snapshot can read. */
  public void sweep() {
    retain(retention, Integer.MAX_VALUE);
  }

  private void evictAll(String table, long clearedAt) {
    RowTree tree = readable(Long.MAX_VALUE, table);
    if (tree != null && tree.bytes() > 0) {
      giveUpBelow(clearedAt);
      trees(table).replaceAll((_, _) -> new RowTree(this::sweepLater));
    }
  }

  private void evict(String table, byte[] key, long writtenAt) {
    RowTree tree = readable(Long.MAX_VALUE, table);
    if (tree != null && tree.liveBytes(key) > 0) {
      giveUpBelow(writtenAt);
      Leaf leaf = tree.put(key, timestamp, Leaf.Value.of(null), retention, scratch).leaf();
      if (!leaf.queued) {
        sweepLater(tree, leaf, timestamp);
      }
    }
  }

  private void giveUpBelow(long snapshot) {
    retention = new Retention(Math.max(horizon(), snapshot), false);
  }

  /** Adds versions that {@link #image} gave: after their origin, and before any later commit. */
  public void restore(RowPage page) {
    Long cleared = trees(page.table()).higherKey(page.clearedAt());
    if (cleared != null && cleared <= horizon()) {
      return;
    }
    RowTree tree = treeSince(page.table(), page.clearedAt());
    keepWithinLimit(page.clearedAt());
    page.forEach(
        (key, written, value) -> {
          put(page.table(), tree, key, written, Leaf.Value.of(value));
          if (cleared != null) {
            limit.add(cleared, 0, writtenBytes);
          }
          keepWithinLimit(written);
        });
  }

  public List<byte @Nullable []> get(long snapshot, String table, List<byte[]> keys) {
    return get(snapshot, table, keys, Long.MAX_VALUE);
  }

  /** The values of the first keys, until they take {@code maxBytes}. */
  public List<byte @Nullable []> get(
      long snapshot, String table, List<byte[]> keys, long maxBytes) {
    RowTree tree = readable(snapshot, table);
    var values = new ArrayList<byte @Nullable []>(keys.size());
    long bytes = 0;
    for (int i = 0; i < keys.size() && bytes < maxBytes; i++) {
      byte[] key = keys.get(i);
      long head = Leaf.head(key);
      Leaf leaf = tree == null ? null : tree.leafFor(key, head);
      int slot = leaf == null ? -1 : leaf.find(key, head);
      byte[] value = leaf == null || slot < 0 ? null : leaf.value(leaf.visible(slot, snapshot));
      values.add(value);
      bytes += value == null ? 0 : value.length;
    }
    return values;
  }

  /** A key's value at a timestamp, for a cache. */
  public RowCache.Fetched fetch(long at, String table, byte[] key) {
    RowTree tree = readable(at, table);
    long head = Leaf.head(key);
    Leaf leaf = tree == null ? null : tree.leafFor(key, head);
    int slot = leaf == null ? -1 : leaf.find(key, head);
    int version = leaf == null || slot < 0 ? Leaf.NONE : leaf.visible(slot, at);
    if (leaf == null || version == Leaf.NONE) {
      // It may have had a row until the horizon, or until its table was cleared.
      Long cleared = tables.containsKey(table) ? trees(table).floorKey(at) : null;
      return new RowCache.Fetched(Math.max(horizon(), cleared == null ? 0 : cleared), null);
    }
    return leaf.valueLength(version) > RowCache.MAX_ROW_BYTES
        ? RowCache.Fetched.NOTHING
        : new RowCache.Fetched(leaf.timestamp(version), leaf.value(version));
  }

  public LastWrite lastWrite(long snapshot, String table, byte[] key) {
    RowTree tree = readable(snapshot, table);
    long head = Leaf.head(key);
    Leaf leaf = tree == null ? null : tree.leafFor(key, head);
    int slot = leaf == null ? -1 : leaf.find(key, head);
    int version = leaf == null || slot < 0 ? Leaf.NONE : leaf.visible(slot, snapshot);
    return leaf == null || version == Leaf.NONE
        ? new LastWrite(0, null)
        : new LastWrite(leaf.timestamp(version), leaf.value(leaf.previous(version)));
  }

  /** Stops at {@code limit} rows, or once they take {@code maxBytes}. */
  public Scanned scan(
      long snapshot, String table, byte[] from, byte @Nullable [] to, int limit, long maxBytes) {
    RowTree tree = readable(snapshot, table);
    var rows = new ArrayList<Row>();
    long[] bytes = {0};
    if (tree != null && limit > 0) {
      tree.walk(
          from,
          (leaf, slot) -> {
            if (to != null && leaf.compare(slot, to) >= 0) {
              return false;
            }
            byte[] value = leaf.value(leaf.visible(slot, snapshot));
            if (value != null) {
              byte[] key = leaf.key(slot);
              rows.add(new Row(key, value));
              bytes[0] += key.length + value.length;
            }
            return rows.size() < limit && bytes[0] < maxBytes;
          });
    }
    return new Scanned(rows, rows.size() >= limit || bytes[0] >= maxBytes);
  }

  /** Digests about {@code budget} rows from a cursor on. Join the steps with {@link #addUp}. */
  public Step<SortedMap<String, Digest>> digest(long snapshot, Cursor from, long budget) {
    checkNotTooOld(snapshot);
    var found = new TreeMap<String, Digest>();
    var digester = new Digester(snapshot, budget);
    for (String table : names.tailSet(from.table(), true)) {
      RowTree tree = readable(snapshot, table);
      digester.rows = 0;
      digester.sum = 0;
      if (tree != null) {
        tree.walkLeaves(table.equals(from.table()) ? from.key() : FIRST_KEY, digester);
      }
      if (digester.rows > 0) {
        found.put(table, new Digest(digester.rows, digester.sum));
      }
      if (digester.stoppedAt != null) {
        return new Step<>(found, new Cursor(table, 0, digester.stoppedAt));
      }
    }
    return new Step<>(found, null);
  }

  public static void addUp(SortedMap<String, Digest> total, SortedMap<String, Digest> part) {
    part.forEach((table, digest) -> total.merge(table, digest, Digest::plus));
  }

  /** About {@code maxBytes} of the kept versions up to a timestamp, for a checkpoint. */
  public Step<Image> image(long upTo, Cursor from, int maxBytes) {
    var pages = new ArrayList<RowPage>();
    var image = new Image(pages, retention.horizon());
    int room = maxBytes;
    for (String table : names.tailSet(from.table(), true)) {
      long since = table.equals(from.table()) ? from.clearedAt() : 0;
      for (var tree : trees(table).subMap(since, true, upTo, true).entrySet()) {
        boolean resumed = table.equals(from.table()) && tree.getKey() == from.clearedAt();
        var imager = new Imager(upTo, room);
        tree.getValue().walk(resumed ? from.key() : FIRST_KEY, imager);
        pages.add(new RowPage(table, tree.getKey(), imager.out.toArray()));
        room -= imager.out.size();
        if (imager.stoppedAt != null) {
          // A dropped table may be forgotten before the next step, and its rows must not return.
          long newest = trees(table).floorKey(upTo);
          if (newest > tree.getKey()) {
            pages.add(new RowPage(table, newest, new byte[0]));
          }
          return new Step<>(image, new Cursor(table, tree.getKey(), imager.stoppedAt));
        }
      }
    }
    return new Step<>(image, null);
  }

  private void checkNotTooOld(long snapshot) {
    if (snapshot < retention.horizon()) {
      throw SnapshotTooOld.failure();
    }
  }

  private @Nullable RowTree readable(long snapshot, String table) {
    checkNotTooOld(snapshot);
    NavigableMap<Long, RowTree> trees = tables.get(table);
    Map.Entry<Long, RowTree> tree = trees == null ? null : trees.floorEntry(snapshot);
    return tree == null ? null : tree.getValue();
  }

  private void write(WriteSet.TableWrites writes, long at) {
    RowTree tree =
        writes.scope() == WriteSet.Scope.CLEAR
            ? treeSince(writes.table(), at)
            : trees(writes.table()).lastEntry().getValue();
    for (WriteSet.Change change : writes.changes()) {
      put(writes.table(), tree, change.key(), at, Leaf.Value.of(change.value()));
    }
  }

  private void load(RowPack pack, long at) {
    var none = new Retention(at, false);
    retain(none, 0);
    pack.forEach(
        (table, emptied) -> {
          RowTree tree = emptied ? treeSince(table, at) : trees(table).lastEntry().getValue();
          return (bytes, keyAt, keyLength, valueAt, valueLength) ->
              put(
                  table,
                  tree,
                  Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength),
                  at,
                  new Leaf.Value(bytes, valueAt, valueLength));
        });
    retain(none, SWEEPS_PER_HORIZON);
  }

  private void put(String table, RowTree tree, byte[] key, long at, Leaf.Value value) {
    drops.noteWrite(table, key, at, value.exists());
    if (holds.test(table, key)) {
      RowTree.Put put = tree.put(key, at, value, retention, scratch);
      writtenBytes += Leaf.sizeOf(key, value.length());
      replacedBytes += put.replacedBytes();
      Leaf leaf = put.leaf();
      if (!leaf.queued
          && (!value.exists()
              || (put.replacedBytes() > 0 && leaf.isBloated())
              || leaf.bytes() > RowTree.LEAF_BYTES)) {
        sweepLater(tree, leaf, at);
      }
    }
  }

  private void sweepLater(RowTree tree, Leaf leaf) {
    sweepLater(tree, leaf, Math.min(timestamp, leaf.sweepDue(horizon())));
  }

  private void sweepLater(RowTree tree, Leaf leaf, long due) {
    leaf.queued = true;
    sweeps.add(new Sweep(tree, leaf, due));
    newSweeps++;
  }

  private NavigableMap<Long, RowTree> trees(String table) {
    return tables.computeIfAbsent(
        table,
        _ -> {
          names.add(table);
          return new TreeMap<>(Map.of(0L, new RowTree(this::sweepLater)));
        });
  }

  private RowTree treeSince(String table, long clearedAt) {
    NavigableMap<Long, RowTree> trees = trees(table);
    return trees.computeIfAbsent(
        clearedAt,
        _ -> {
          clearings.add(new Clearing(trees, clearedAt));
          Map.Entry<Long, RowTree> before = trees.lowerEntry(clearedAt);
          writtenBytes += RowTree.EMPTY_BYTES;
          replacedBytes += RowTree.EMPTY_BYTES + (before == null ? 0 : before.getValue().bytes());
          return new RowTree(this::sweepLater);
        });
  }

  private void forget(String table, long droppedAt) {
    NavigableMap<Long, RowTree> trees = tables.get(table);
    if (trees != null
        && trees.lastKey() == droppedAt
        && trees.lastEntry().getValue().bytes() == 0) {
      tables.remove(table);
      names.remove(table);
    }
  }

  private void keepWithinLimit(long at) {
    limit.add(at, writtenBytes, replacedBytes);
    writtenBytes = 0;
    replacedBytes = 0;
    if (limit.horizon() > retention.horizon()) {
      retain(new Retention(limit.horizon(), retention.oneMore()), Integer.MAX_VALUE);
    }
  }

  private void retain(Retention wanted, int mostSweeps) {
    var next = new Retention(Math.max(retention.horizon(), wanted.horizon()), wanted.oneMore());
    retention = next;
    while (!clearings.isEmpty() && clearings.getFirst().timestamp() <= next.horizon()) {
      Clearing clearing = clearings.remove();
      clearing.trees().headMap(clearing.timestamp()).clear();
    }
    // Sweeping keeps up with writing, however fast that is.
    long budget = Math.min((long) mostSweeps + newSweeps, sweeps.size());
    newSweeps = 0;
    while (budget-- > 0 && sweeps.element().due() <= next.horizon()) {
      Sweep sweep = sweeps.remove();
      Leaf leaf = sweep.leaf();
      leaf.queued = sweep.tree().collect(leaf, next, 0, scratch);
      if (leaf.queued) {
        sweeps.add(new Sweep(sweep.tree(), leaf, leaf.sweepDue(next.horizon())));
      } else {
        sweep.tree().shrink(leaf);
      }
    }
  }

  private static final class Digester implements RowTree.Visitor {
    private final long snapshot;
    private long budget;
    long rows;
    long sum;
    byte @Nullable [] stoppedAt;

    Digester(long snapshot, long budget) {
      this.snapshot = snapshot;
      this.budget = budget;
    }

    @Override
    public boolean visit(Leaf leaf, int slot) {
      if (budget <= 0) {
        stoppedAt = leaf.key(slot);
        return false;
      }
      budget -= leaf.rows() - slot;
      Digest found = leaf.digest(slot, snapshot);
      rows += found.rows();
      sum += found.sum();
      return true;
    }
  }

  private static final class Imager implements RowTree.Visitor {
    private final long upTo;
    private final int maxBytes;
    private final IntArrayList versions = new IntArrayList();
    final ByteWriter out = new ByteWriter();
    byte @Nullable [] stoppedAt;

    Imager(long upTo, int maxBytes) {
      this.upTo = upTo;
      this.maxBytes = maxBytes;
    }

    @Override
    public boolean visit(Leaf leaf, int slot) {
      byte[] key = leaf.key(slot);
      if (out.size() >= maxBytes) {
        stoppedAt = key;
        return false;
      }
      for (int at = leaf.visible(slot, upTo); at != Leaf.NONE; at = leaf.previous(at)) {
        versions.push(at);
      }
      while (!versions.isEmpty()) {
        int version = versions.popInt();
        RowPage.pack(out, key, leaf.timestamp(version), leaf.value(version));
      }
      return true;
    }
  }
}
