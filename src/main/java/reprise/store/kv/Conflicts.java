package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

/**
 * What was committed since the oldest snapshot that may still commit. It holds whole keys, so it
 * never reports a conflict that is not one.
 */
final class Conflicts {
  private static final int STRIPES = 256;
  private static final int FORGOTTEN_PER_WRITE = 2;
  private static final int FORGOTTEN_PER_STRIPE = 32;

  // About what an entry takes in memory, beside its key.
  private static final int ENTRY_BYTES = 80;
  private static final int BULK_ENTRY_BYTES = 24;

  /** Hashing more rows than this at once would stall the sequencer until it is deposed. */
  static final int BULK_ROWS = 32_768;

  /**
   * Each row's last commit, oldest first. They are split and forgotten bit by bit, because growing
   * or emptying one map of millions stalls the sequencer.
   */
  private final List<Object2LongLinkedOpenHashMap<RowId>> stripes =
      Stream.generate(Object2LongLinkedOpenHashMap<RowId>::new).limit(STRIPES).toList();

  private final Map<String, Table> tables = new HashMap<>();

  /** Each transaction's commit, or negated the timestamp after its fence, oldest first. */
  private final Long2LongLinkedOpenHashMap transactions = new Long2LongLinkedOpenHashMap();

  private long needlessUpTo;

  private static final class Table {
    final String name;
    final List<Bulk> bulks = new ArrayList<>(0);
    long lastWrite;
    long lastExclusive;

    Table(String name) {
      this.name = name;
    }
  }

  /** One commit's keys in one table, sorted. They are in no stripe. */
  private record Bulk(long timestamp, List<byte[]> keys) {
    static Bulk of(long timestamp, List<Change> changes) {
      return new Bulk(
          timestamp, changes.stream().map(Change::key).sorted(Arrays::compareUnsigned).toList());
    }

    boolean holds(Change change) {
      return Collections.binarySearch(keys, change.key(), Arrays::compareUnsigned) >= 0;
    }
  }

  private record RowId(String table, byte[] key, int hash) {
    RowId(String table, byte[] key) {
      this(table, key, (int) Hashes.of(key) + table.hashCode());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof RowId row
          && hash == row.hash
          && Arrays.equals(key, row.key)
          && table.equals(row.table);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  boolean loses(long snapshot, WriteSet writeSet) {
    for (TableWrites writes : writeSet.tables()) {
      Table table = tables.get(writes.table());
      if (table == null || table.lastWrite <= snapshot) {
        continue;
      }
      if (writes.scope() != Scope.ROWS || table.lastExclusive > snapshot) {
        return true;
      }
      for (Bulk bulk : table.bulks) {
        if (bulk.timestamp > snapshot && writes.changes().stream().anyMatch(bulk::holds)) {
          return true;
        }
      }
      for (Change change : writes.changes()) {
        var row = new RowId(table.name, change.key());
        if (stripe(row).getLong(row) > snapshot) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * When a transaction committed, or 0, or less if it is fenced. It is known for as long as its
   * snapshot may commit.
   */
  long committedAt(long transaction) {
    return transactions.get(transaction);
  }

  /** Returns about how many bytes it takes to remember the commit. */
  long add(LogRecord.Committed commit) {
    long bytes = ENTRY_BYTES;
    if (commit.position() == LogRecord.NO_TICKET) {
      transactions.put(commit.transaction(), commit.timestamp());
    }
    for (TableWrites writes : commit.writes().tables()) {
      if (writes.scope() != Scope.ROWS) {
        addExclusive(writes.table(), commit.timestamp());
        continue;
      }
      Table table = table(writes.table());
      table.lastWrite = commit.timestamp();
      boolean bulk = writes.changes().size() > BULK_ROWS;
      for (Change change : writes.changes()) {
        bytes += change.key().length + (bulk ? BULK_ENTRY_BYTES : ENTRY_BYTES);
      }
      if (bulk) {
        table.bulks.add(Bulk.of(commit.timestamp(), writes.changes()));
        continue;
      }
      for (Change change : writes.changes()) {
        var row = new RowId(table.name, change.key());
        stripe(row).putAndMoveToLast(row, commit.timestamp());
        forgetOldest(stripe(row), FORGOTTEN_PER_WRITE);
      }
    }
    return bytes;
  }

  void fence(long transaction, long now) {
    transactions.put(transaction, -(now + 1));
  }

  void addExclusive(String name, long timestamp) {
    Table table = table(name);
    table.lastWrite = timestamp;
    table.lastExclusive = timestamp;
  }

  /** Forgets the commits that a snapshot sees. */
  void forgetUpTo(long snapshot) {
    needlessUpTo = snapshot;
    stripes.forEach(rows -> forgetOldest(rows, FORGOTTEN_PER_STRIPE));
    while (!transactions.isEmpty()
        && Math.abs(transactions.get(transactions.firstLongKey())) <= snapshot) {
      transactions.removeFirstLong();
    }
    tables.values().removeIf(table -> table.lastWrite <= snapshot);
    tables.values().forEach(table -> table.bulks.removeIf(bulk -> bulk.timestamp <= snapshot));
  }

  private void forgetOldest(Object2LongLinkedOpenHashMap<RowId> rows, int most) {
    for (int i = 0;
        i < most && !rows.isEmpty() && rows.getLong(rows.firstKey()) <= needlessUpTo;
        i++) {
      rows.removeFirstLong();
    }
  }

  void write(ByteWriter out) {
    out.varint(tables.size());
    var byName = new TreeMap<>(tables).values();
    int rowCount = stripes.stream().mapToInt(Map::size).sum();
    for (Table table : byName) {
      out.string(table.name).varint(table.lastWrite).varint(table.lastExclusive);
      rowCount += table.bulks.stream().mapToInt(bulk -> bulk.keys.size()).sum();
    }
    out.varint(rowCount);
    for (Table table : byName) {
      for (Bulk bulk : table.bulks) {
        bulk.keys.forEach(key -> out.string(table.name).bytes(key).varint(bulk.timestamp));
      }
    }
    for (var rows : stripes) {
      for (var row : rows.object2LongEntrySet()) {
        out.string(row.getKey().table()).bytes(row.getKey().key()).varint(row.getLongValue());
      }
    }
    out.varint(transactions.size());
    for (var transaction : transactions.long2LongEntrySet()) {
      out.int64(transaction.getLongKey()).varint(transaction.getLongValue());
    }
  }

  static Conflicts read(ByteReader in) {
    var conflicts = new Conflicts();
    for (int left = in.count(); left > 0; left--) {
      Table table = conflicts.table(in.string());
      table.lastWrite = in.varint();
      table.lastExclusive = in.varint();
    }
    for (int left = in.count(); left > 0; left--) {
      var row = new RowId(conflicts.table(in.string()).name, in.bytes());
      conflicts.stripe(row).mergeLong(row, in.varint(), Math::max);
    }
    for (int left = in.count(); left > 0; left--) {
      conflicts.transactions.put(in.int64(), in.varint());
    }
    return conflicts;
  }

  private Object2LongLinkedOpenHashMap<RowId> stripe(RowId row) {
    return stripes.get((row.hash() >>> 16) % STRIPES);
  }

  private Table table(String name) {
    return tables.computeIfAbsent(name, Table::new);
  }
}
