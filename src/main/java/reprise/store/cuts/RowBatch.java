package reprise.store.cuts;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reprise.capture.ChangeBlock;
import reprise.model.ByteReader;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.store.kv.RowHashes;
import reprise.store.kv.RowPack;
import reprise.store.kv.WriteSet;

/**
 * The row versions of one blob, by table, left where they lie. Tables fall into groups, each of
 * which one thread can take on its own.
 *
 * <p>It is used again for blob after blob. Fresh ones live just long enough for the collector to
 * copy them.
 */
final class RowBatch {
  static final int GROUPS = 16;

  /** The commit number of the base's rows. */
  static final long BASE = 0;

  private final Long2ObjectOpenHashMap<Table> tables = new Long2ObjectOpenHashMap<>();
  private final List<List<Table>> groups =
      Stream.<List<Table>>generate(ArrayList::new).limit(GROUPS).toList();
  private final Share share;
  private byte[] buffer = {};
  private long commits;
  private long commit = BASE;
  private long hashSum;
  private boolean hashesValues;

  /** One table's versions. */
  final class Table implements RowPack.Rows {
    final String name;

    /** The last commit that emptied it, if any. */
    long emptiedBy = BASE;

    private final long hash;
    private final LongArrayList keysAndCommits = new LongArrayList();
    private final IntArrayList places = new IntArrayList();
    private byte[] plain = {};

    private Table(String name, long hash) {
      this.name = name;
      this.hash = hash;
    }

    @Override
    public void row(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      long key = RowHashes.ofKey(hash, bytes, keyAt, keyLength);
      hashSum += key;
      if (hashesValues && valueLength != RowPack.DELETED) {
        hashSum += RowHashes.ofValue(key, bytes, valueAt, valueLength);
      }
      if (!share.holds(key)) {
        return;
      }
      plain = bytes;
      keysAndCommits.add(key);
      keysAndCommits.add(commit);
      places.add(keyAt);
      places.add(keyLength);
      places.add(valueAt);
      places.add(valueLength);
    }

    int size() {
      return keysAndCommits.size() / 2;
    }

    /** A hash of the version's key. */
    long key(int version) {
      return keysAndCommits.getLong(2 * version);
    }

    long commit(int version) {
      return keysAndCommits.getLong(2 * version + 1);
    }

    void visit(int version, RowPack.Rows to) {
      int[] all = places.elements();
      int at = 4 * version;
      to.row(plain, all[at], all[at + 1], all[at + 2], all[at + 3]);
    }
  }

  RowBatch(Share share) {
    this.share = share;
  }

  void readBase(byte[] part) {
    clear();
    new RowPack(part)
        .forEach(
            this::room,
            (table, _) -> {
              byte[] name = table.getBytes(UTF_8);
              return table(name, 0, name.length);
            });
  }

  /**
   * Takes a block's commits above {@code after}, up to {@code through}, and checks their hashes.
   */
  void readChanges(byte[] block, long after, long through) {
    clear();
    hashesValues = ChangeBlock.hashesValues(block);
    ChangeBlock.read(
        block,
        this::room,
        (number, hash, rows) -> {
          if (number > after && number <= through) {
            add(number, hash, rows);
          }
        });
  }

  List<Table> group(int group) {
    return groups.get(group);
  }

  long commits() {
    return commits;
  }

  /**
   * Reads {@link reprise.store.kv.KvCodecs#WRITES} in place: decoding takes several times as long.
   */
  private void add(long number, int hash, ByteReader in) {
    commits++;
    commit = number;
    hashSum = 0;
    for (int left = in.count(); left > 0; left--) {
      int length = in.smallVarint();
      Table table = table(in.array(), in.skip(length), length);
      int scope = in.int8();
      hashSum += table.hash + (hashesValues ? RowHashes.ofScope(table.hash, scope) : 0);
      if (scope == WriteSet.Scope.CLEAR.ordinal()) {
        table.emptiedBy = Math.max(table.emptiedBy, number);
      }
      RowPack.readChanges(in, table);
    }
    if (RowHashes.brief(hashSum) != hash) {
      throw Failure.failed(
          "the capture's row changes are wrong: those of commit %s do not have its write-set hash"
              .formatted(number));
    }
  }

  /** Keeps the room of the tables that the last blob had rows of. */
  private void clear() {
    hashesValues = false;
    commits = 0;
    commit = BASE;
    tables.values().removeIf(table -> table.size() == 0);
    groups.forEach(group -> group.removeIf(table -> table.size() == 0));
    for (Table table : tables.values()) {
      table.emptiedBy = BASE;
      table.keysAndCommits.clear();
      table.places.clear();
    }
  }

  private byte[] room(int bytes) {
    if (buffer.length < bytes || buffer.length / 2 > bytes) {
      buffer = new byte[Math.addExact(bytes, bytes / 16)];
    }
    return buffer;
  }

  private Table table(byte[] bytes, int nameAt, int nameLength) {
    long hash = Hashes.of(bytes, nameAt, nameLength);
    Table table = tables.get(hash);
    if (table == null) {
      table = new Table(new String(bytes, nameAt, nameLength, UTF_8), hash);
      tables.put(hash, table);
      groups.get(Math.floorMod(hash, GROUPS)).add(table);
    }
    return table;
  }
}
