package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;

/**
 * The row that each of production's updates and deletes replaced, in some tables. It reads each
 * table's changes once, while the log grows, and keeps them in {@link SpillSpace}. For one thread.
 */
public final class RowHistory {
  private static final long NONE = -1;

  /**
   * An update or a delete.
   *
   * @param order rises along the log, within one table
   * @param values the row just before, {@linkplain #abridged abridged}. Null if no earlier change
   *     left it. A large value that no change gave is left out.
   */
  public record Replacement(
      long order, long xid, boolean deletes, @Nullable Map<String, @Nullable String> values) {}

  /** Two hashes of a table and a key. */
  private record RowId(long first, long second) {}

  private final RowKeys keys;
  private final Set<String> tables = new HashSet<>();
  private int parts;
  private String keyOfLastPart = "";

  /** For each change: its transaction, the row that it found, and the values that it left. */
  private final SpillingBytes entries = new SpillingBytes();

  private final SpillingMap entryByPosition = new SpillingMap();
  private final SpillingMap latestEntryByRow = new SpillingMap();
  private final Map<String, Long> truncations = new HashMap<>();
  private final List<List<String>> layouts = new ArrayList<>();
  private final Map<List<String>, Integer> layoutNumbers = new HashMap<>();
  private final ByteWriter scratch = new ByteWriter();

  public RowHistory(RowKeys keys) {
    this.keys = keys;
  }

  /** False if another gateway has read a stretch again, or one of these tables has another key. */
  public boolean canReadOn(RowLog log, Set<String> wanted) {
    return (parts == 0 || (parts <= log.parts() && log.keyOf(parts - 1).equals(keyOfLastPart)))
        && wanted.stream()
            .allMatch(it -> Objects.equals(keys.tables().get(it), log.keys.tables().get(it)));
  }

  /** Reads new tables from the start, and all to the log's end. After a failure it is of no use. */
  public void readOn(RowLog.Window window, Set<String> wanted) {
    var added = new HashSet<>(wanted);
    added.removeAll(tables);
    read(window, 0, parts, added);
    tables.addAll(added);
    read(window, parts, window.log().parts(), tables);
    parts = window.log().parts();
    keyOfLastPart = parts == 0 ? "" : window.log().keyOf(parts - 1);
  }

  /** Empty unless it has read an update or a delete at that position. */
  public Optional<Replacement> at(long position, Versions.Row row) {
    long entry = entryByPosition.get(Hashes.of(position, 0), position, NONE);
    if (entry == NONE || !tables.contains(row.table())) {
      return Optional.empty();
    }
    ByteReader in = entries.get(entry);
    long xid = in.varint();
    long earlier = in.signed();
    boolean sameRow =
        in.int64() == idOf(row.table(), row.key()).first
            && row.key().keySet().equals(Set.copyOf(keys.columns(row.table())));
    return Optional.of(
        new Replacement(
            entry, xid, !in.hasMore(), sameRow && earlier != NONE ? valuesOf(earlier) : null));
  }

  /** Each long value becomes as much of it as a message shows, and a hash of the whole. */
  public static Map<String, @Nullable String> abridged(Map<String, @Nullable String> row) {
    var abridged = new LinkedHashMap<String, @Nullable String>(row);
    abridged.replaceAll((_, value) -> value == null ? null : abridged(value));
    return abridged;
  }

  private static String abridged(String value) {
    int shown = Versions.SHOWN_CHARACTERS;
    if (value.length() <= shown) {
      return value;
    }
    int end = Character.isLowSurrogate(value.charAt(shown)) ? shown + 1 : shown;
    return value.substring(0, end) + Long.toHexString(Hashes.of(value));
  }

  private void read(RowLog.Window window, int from, int to, Set<String> some) {
    window.forEach(
        from,
        to,
        some,
        (xid, change) -> {
          if (change.kind() == RowChange.Kind.TRUNCATE) {
            change.truncated().stream()
                .filter(some::contains)
                .forEach(it -> truncations.merge(it, 1L, Long::sum));
          } else if (some.contains(change.table())) {
            take(xid, change);
          }
        });
  }

  private void take(long xid, RowChange change) {
    String table = change.table();
    boolean inserts = change.kind() == RowChange.Kind.INSERT;
    boolean deletes = change.kind() == RowChange.Kind.DELETE;
    RowId before = idOf(table, keys.before(change));
    long earlier = inserts ? NONE : latestEntryByRow.get(before.first, before.second, NONE);
    scratch.truncate(0);
    scratch.varint(xid).signed(earlier).int64(before.first);
    if (!deletes) {
      Map<String, @Nullable String> values =
          earlier == NONE ? new LinkedHashMap<>() : valuesOf(earlier);
      values.putAll(abridged(change.after()));
      write(values);
    }
    long entry = entries.add(scratch);
    if (!inserts) {
      entryByPosition.put(Hashes.of(change.position(), 0), change.position(), entry);
    }
    if (earlier != NONE) {
      latestEntryByRow.put(before.first, before.second, NONE);
    }
    if (!deletes && keys.isUnique(table)) {
      RowId after = change.before().isEmpty() ? before : idOf(table, keys.after(change));
      latestEntryByRow.put(after.first, after.second, entry);
    }
  }

  /** Only the second hash changes with a TRUNCATE, which so forgets all of a table's rows. */
  private RowId idOf(String table, Map<String, @Nullable String> key) {
    scratch.truncate(0);
    scratch.string(table);
    keys.columns(table).forEach(column -> write(key.get(column)));
    long first = Hashes.of(scratch.array(), 0, scratch.size());
    scratch.varint(truncations.getOrDefault(table, 0L));
    return new RowId(first, Hashes.of(scratch.array(), 0, scratch.size()));
  }

  private void write(Map<String, @Nullable String> values) {
    scratch.varint(
        layoutNumbers.computeIfAbsent(
            List.copyOf(values.keySet()),
            columns -> {
              layouts.add(columns);
              return layouts.size() - 1;
            }));
    values.values().forEach(this::write);
  }

  private void write(@Nullable String value) {
    scratch.nullableBytes(value == null ? null : value.getBytes(UTF_8));
  }

  private Map<String, @Nullable String> valuesOf(long entry) {
    ByteReader in = entries.get(entry);
    in.varint();
    in.signed();
    in.int64();
    var values = new LinkedHashMap<String, @Nullable String>();
    for (String column : layouts.get((int) in.varint())) {
      byte[] value = in.nullableBytes();
      values.put(column, value == null ? null : new String(value, UTF_8));
    }
    return values;
  }
}
