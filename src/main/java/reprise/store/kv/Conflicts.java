package reprise.store.kv;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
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

  // About what an entry takes in memory, beside its key.
  private static final int ENTRY_BYTES = 80;
  private static final int BULK_ENTRY_BYTES = 24;

  /** Hashing more rows than this at once would stall the sequencer until it is deposed. */
  static final int BULK_ROWS = 32_768;

  /** Each row's last commit. Rebuilding one table of millions would stall the sequencer. */
  private final List<LastWrites> stripes = Stream.generate(LastWrites::new).limit(STRIPES).toList();

  private final Map<String, Table> tables = new HashMap<>();

  /** Each transaction's commit, or negated the timestamp after its fence, oldest first. */
  private final Long2LongLinkedOpenHashMap transactions = new Long2LongLinkedOpenHashMap();

  private long needlessUpTo;
  private int tablesMade;

  private static final class Table {
    final String name;
    final int number;
    final List<Bulk> bulks = new ArrayList<>(0);
    long lastWrite;
    long lastExclusive;

    Table(String name, int number) {
      this.name = name;
      this.number = number;
    }

    int hash(byte[] key) {
      return (int) Hashes.of(key) + HashCommon.mix(number);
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
        int hash = table.hash(change.key());
        if (stripe(hash).get(hash, table.number, change.key()) > snapshot) {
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
        bytes += 2L * ENTRY_BYTES;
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
        put(table, change.key(), commit.timestamp());
      }
    }
    return bytes;
  }

  private void put(Table table, byte[] key, long timestamp) {
    int hash = table.hash(key);
    stripe(hash).put(hash, table.number, key, timestamp, needlessUpTo);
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
    stripes.forEach(rows -> rows.forgetIfAllUpTo(snapshot));
    while (!transactions.isEmpty()
        && Math.abs(transactions.get(transactions.firstLongKey())) <= snapshot) {
      transactions.removeFirstLong();
    }
    tables.values().removeIf(table -> table.lastWrite <= snapshot);
    tables.values().forEach(table -> table.bulks.removeIf(bulk -> bulk.timestamp <= snapshot));
  }

  void write(ByteWriter out) {
    out.varint(tables.size());
    var rows = new ByteWriter();
    var names = new Int2ObjectOpenHashMap<String>();
    int[] rowCount = {0};
    LastWrites.Visitor writeRow =
        (table, key, timestamp) -> {
          rows.string(names.get(table)).bytes(key).varint(timestamp);
          rowCount[0]++;
        };
    for (Table table : new TreeMap<>(tables).values()) {
      out.string(table.name).varint(table.lastWrite).varint(table.lastExclusive);
      names.put(table.number, table.name);
      for (Bulk bulk : table.bulks) {
        bulk.keys.forEach(key -> writeRow.visit(table.number, key, bulk.timestamp));
      }
    }
    stripes.forEach(stripe -> stripe.forEachAfter(needlessUpTo, writeRow));
    out.varint(rowCount[0]).raw(rows.array(), 0, rows.size());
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
      conflicts.put(conflicts.table(in.string()), in.bytes(), in.varint());
    }
    for (int left = in.count(); left > 0; left--) {
      conflicts.transactions.put(in.int64(), in.varint());
    }
    return conflicts;
  }

  private LastWrites stripe(int hash) {
    return stripes.get((hash >>> 24) % STRIPES);
  }

  private Table table(String name) {
    Table table = tables.get(name);
    if (table == null) {
      table = new Table(name, tablesMade++);
      tables.put(name, table);
    }
    return table;
  }
}
