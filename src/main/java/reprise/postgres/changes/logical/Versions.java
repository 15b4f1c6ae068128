package reprise.postgres.changes.logical;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Sensitive;

/** The latest that the row changes so far say of some rows with unique keys. */
public final class Versions {
  /** A row of a table or partition. */
  public record Row(String table, Map<String, @Nullable String> key) {
    /** A map's own hash adds up its cells', so keys of several small numbers would share a few. */
    @Override
    public int hashCode() {
      long hash = table.hashCode();
      for (Map.Entry<String, @Nullable String> cell : key.entrySet()) {
        hash += Hashes.of(cell.getKey().hashCode(), Objects.hashCode(cell.getValue()));
      }
      return Long.hashCode(hash);
    }

    @Override
    public String toString() {
      return table + " " + Versions.show(key);
    }
  }

  /**
   * @param values null if the row was deleted. A large value that no change gave is left out.
   * @param xid the transaction of its last change
   * @param position that change's
   */
  public record Version(@Nullable Map<String, @Nullable String> values, long xid, long position) {
    public String contrast(Map<String, @Nullable String> other) {
      return Versions.contrast(Objects.requireNonNull(values), other);
    }
  }

  static final int SHOWN_CHARACTERS = 40;

  public final Map<Row, Version> latest = new LinkedHashMap<>();

  private final RowKeys keys;
  private final Predicate<Row> wanted;

  /** {@code wanted} is asked about each row that is not followed yet. */
  public Versions(RowKeys keys, Predicate<Row> wanted) {
    this.keys = keys;
    this.wanted = wanted;
  }

  public void take(long xid, RowChange change) {
    if (change.kind() == RowChange.Kind.TRUNCATE) {
      List<String> tables = change.truncated();
      latest.keySet().removeIf(row -> tables.contains(row.table));
    } else if (keys.isUnique(change.table())) {
      var values = new LinkedHashMap<String, @Nullable String>();
      if (change.kind() != RowChange.Kind.INSERT) {
        Version old =
            put(
                new Row(change.table(), keys.before(change)),
                new Version(null, xid, change.position()));
        if (old != null && old.values != null) {
          values.putAll(old.values);
        }
      }
      if (change.kind() != RowChange.Kind.DELETE) {
        values.putAll(change.after());
        put(
            new Row(change.table(), keys.after(change)),
            new Version(values, xid, change.position()));
      }
    }
  }

  private @Nullable Version put(Row row, Version version) {
    return latest.containsKey(row) || wanted.test(row) ? latest.put(row, version) : null;
  }

  /** The columns in which another row differs from production's own, in words, or empty. */
  public static String contrast(
      Map<String, @Nullable String> own, Map<String, @Nullable String> other) {
    return own.keySet().stream()
        .filter(it -> other.containsKey(it) && !Objects.equals(own.get(it), other.get(it)))
        .map(
            it ->
                "%s = %s for production's %s".formatted(it, show(other.get(it)), show(own.get(it))))
        .collect(Collectors.joining(", "));
  }

  /** As in {@code (id = 1, name = NULL)}, with long values cut short. */
  private static String show(Map<String, @Nullable String> cells) {
    var words = new StringJoiner(", ", "(", ")");
    cells.forEach((column, value) -> words.add(column + " = " + show(value)));
    return words.toString();
  }

  private static String show(@Nullable String value) {
    return Sensitive.of(
        value == null
            ? "NULL"
            : value.length() > SHOWN_CHARACTERS
                ? value.substring(0, SHOWN_CHARACTERS) + "…"
                : value);
  }
}
