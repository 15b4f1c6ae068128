package reprise.store.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

/** Snapshot isolation in its plainest form: every version of every row, kept for ever. */
public final class Model {
  public static final List<String> TABLES = List.of(Storage.CATALOG, "orders", "stock");

  private final Map<String, NavigableMap<byte[], NavigableMap<Long, byte[]>>> tables =
      new TreeMap<>();
  private final TreeMap<Long, WriteSet> commits = new TreeMap<>();

  public static byte[] key(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static byte[] text(String text) {
    return text.getBytes(UTF_8);
  }

  public static WriteSet put(String table, long key, String value) {
    var change = new Change(key(key), value == null ? null : text(value));
    return new WriteSet(List.of(new TableWrites(table, Scope.ROWS, List.of(change))));
  }

  /** Integers over several partitions, and short keys that are prefixes of each other. */
  public static byte[] randomKey(RandomGenerator random, int spread) {
    byte[] key = key(37L * random.nextInt(spread));
    return random.nextInt(10) == 0 ? Arrays.copyOf(key, random.nextInt(11)) : key;
  }

  public static String randomTable(RandomGenerator random) {
    return TABLES.get(random.nextInt(20) == 0 ? 0 : random.nextInt(1, TABLES.size()));
  }

  /** One write set in {@code wholeTableOneIn} takes a whole table. */
  public static WriteSet randomWrites(RandomGenerator random, int spread, int wholeTableOneIn) {
    var byTable = new TreeMap<String, NavigableMap<byte[], Change>>();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      byte[] key = randomKey(random, spread);
      byte[] value = new byte[random.nextInt(200) == 0 ? 20_000 : random.nextInt(40)];
      random.nextBytes(value);
      byTable
          .computeIfAbsent(randomTable(random), _ -> new TreeMap<>(Arrays::compareUnsigned))
          .put(key, new Change(key, random.nextInt(4) == 0 ? null : value));
    }
    Scope scope =
        random.nextInt(wholeTableOneIn) > 0
            ? Scope.ROWS
            : random.nextBoolean() ? Scope.EXCLUSIVE : Scope.CLEAR;
    var writes = new ArrayList<TableWrites>();
    byTable.forEach(
        (table, rows) -> writes.add(new TableWrites(table, scope, List.copyOf(rows.values()))));
    return new WriteSet(writes);
  }

  public static String show(byte[] bytes) {
    return bytes == null ? "none" : HexFormat.of().formatHex(bytes);
  }

  public static List<String> show(List<Row> rows) {
    return rows.stream().map(row -> show(row.key()) + "=" + show(row.value())).toList();
  }

  /** Commits must come in timestamp order. */
  public void commit(long timestamp, WriteSet writeSet) {
    commits.put(timestamp, writeSet);
    for (TableWrites writes : writeSet.tables()) {
      var rows = table(writes.table());
      if (writes.scope() == Scope.CLEAR) {
        rows.values().forEach(versions -> versions.put(timestamp, null));
      }
      for (Change change : writes.changes()) {
        rows.computeIfAbsent(change.key(), _ -> new TreeMap<>()).put(timestamp, change.value());
      }
    }
  }

  public byte[] get(long snapshot, String table, byte[] key) {
    var version = table(table).getOrDefault(key, new TreeMap<>()).floorEntry(snapshot);
    return version == null ? null : version.getValue();
  }

  public List<Row> scan(long snapshot, String table, byte[] from, byte[] to, int limit) {
    return table(table).tailMap(from).keySet().stream()
        .takeWhile(key -> to == null || Arrays.compareUnsigned(key, to) < 0)
        .map(key -> new Row(key, get(snapshot, table, key)))
        .filter(row -> row.value() != null)
        .limit(limit)
        .toList();
  }

  /** Whether a commit after {@code snapshot}, up to {@code last}, overlaps the writes. */
  public boolean conflicts(long snapshot, long last, WriteSet writes) {
    return commits.subMap(snapshot, false, last, true).values().stream()
        .flatMap(winner -> winner.tables().stream())
        .anyMatch(won -> writes.tables().stream().anyMatch(mine -> overlap(won, mine)));
  }

  private static boolean overlap(TableWrites a, TableWrites b) {
    return a.table().equals(b.table())
        && (a.scope() != Scope.ROWS
            || b.scope() != Scope.ROWS
            || a.changes().stream()
                .anyMatch(
                    x -> b.changes().stream().anyMatch(y -> Arrays.equals(x.key(), y.key()))));
  }

  private NavigableMap<byte[], NavigableMap<Long, byte[]>> table(String name) {
    return tables.computeIfAbsent(name, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }
}
