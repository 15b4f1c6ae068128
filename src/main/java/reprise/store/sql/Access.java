package reprise.store.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.KeyLine;
import reprise.model.Touch;
import reprise.pgtypes.PgType;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.expr.TypedExpr.Bound;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.StoreTable;

/**
 * The keys that a WHERE clause can match: listed values of the first key columns, and then bounds
 * on the next one. The whole clause is still tested on each row.
 */
final class Access {
  private static final int MAX_COMBINATIONS = 65_536;
  private static final List<byte[]> EVERY_KEY = List.of(new byte[0]);

  /** From {@code from} up to but without {@code to}. Its keys' heads lie between the two given. */
  record Range(byte[] from, byte @Nullable [] to, long lowHead, long highHead) {}

  final StoreTable table;
  final @Nullable TypedExpr filter;
  private final List<List<TypedExpr>> listed;
  private final List<Bound> limits;

  Access(StoreTable table, @Nullable TypedExpr filter) {
    this.table = table;
    this.filter = filter;
    listed = new ArrayList<>();
    limits = new ArrayList<>();
    long combinations = 1;
    List<Bound> bounds = filter == null ? List.of() : filter.bounds();
    for (int column : table.key()) {
      List<TypedExpr> values = null;
      for (Bound bound : bounds) {
        if (bound.column() == column && !bound.operator().equals("=")) {
          limits.add(bound);
        } else if (bound.column() == column
            && (values == null || bound.values().size() < values.size())) {
          values = bound.values();
        }
      }
      if (values == null
          || (!listed.isEmpty() && combinations * values.size() > MAX_COMBINATIONS)) {
        break;
      }
      combinations *= values.size();
      listed.add(values);
      limits.clear();
    }
  }

  /** The same access to another table with equal columns and key. */
  Access(Access access, StoreTable other) {
    table = other;
    filter = access.filter;
    listed = access.listed;
    limits = access.limits;
  }

  static @Nullable TypedExpr where(
      Binder binder, @Nullable SyntaxNode where, @Nullable StoreTable table, String alias) {
    return where == null
        ? null
        : binder.as(PgType.BOOL, where, NameScope.of("WHERE", table, alias));
  }

  /** Whether {@link #prefixes} are whole keys. */
  boolean isByKey() {
    return !listed.isEmpty() && listed.size() == table.key().size();
  }

  boolean hasIntegerKeys() {
    return table.key().size() == 1 && Keys.isLinear(keyType(0));
  }

  void prefetch(EvaluationFrame frame, Prefetcher storage) {
    if (isByKey()) {
      List<byte[]> keys = prefixes(frame);
      for (int i = 0; i < Math.min(keys.size(), StatementPlan.MAX_PREFETCHED); i++) {
        storage.prefetch(table.name(), keys.get(i));
      }
    } else if (hasIntegerKeys()) {
      Range range = range(EVERY_KEY.getFirst(), frame);
      if (range != null) {
        storage.prefetchIntegers(table.name(), range.from, range.to);
      }
    }
  }

  /** Whether rows in key order are also in ascending order of these columns. */
  boolean isOrderedBy(List<Integer> columns) {
    int matched = 0;
    for (int i = 0; i < table.key().size() && matched < columns.size(); i++) {
      if (table.key().get(i).equals(columns.get(matched))) {
        matched++;
      } else if (i >= listed.size() || listed.get(i).size() > 1) {
        return false;
      }
    }
    return matched == columns.size();
  }

  /** Every combination of the listed values, in key order and once each. */
  List<byte[]> prefixes(EvaluationFrame frame) {
    List<byte[]> prefixes = EVERY_KEY;
    for (int i = 0; i < listed.size(); i++) {
      if (prefixes.size() == 1 && listed.get(i).size() == 1) {
        Object value = listed.get(i).getFirst().value(frame);
        prefixes =
            value == null
                ? List.of()
                : List.of(Keys.extend(prefixes.getFirst(), keyType(i), value));
        continue;
      }
      var longer = new ArrayList<byte[]>(prefixes.size() * listed.get(i).size());
      for (TypedExpr item : listed.get(i)) {
        Object value = item.value(frame);
        for (int p = 0; value != null && p < prefixes.size(); p++) {
          longer.add(Keys.extend(prefixes.get(p), keyType(i), value));
        }
      }
      prefixes = longer.size() < 2 ? longer : sortedAndDistinct(longer);
    }
    return prefixes;
  }

  /** The keys under a prefix that are within the bounds, or null if there can be none. */
  @Nullable Range range(byte[] prefix, EvaluationFrame frame) {
    byte[] from = prefix;
    byte[] to = Keys.afterAll(prefix);
    boolean linear = listed.isEmpty() && !limits.isEmpty() && Keys.isLinear(keyType(0));
    long high = linear ? keyType(0).max() : Long.MAX_VALUE;
    long low = ~high;
    for (Bound limit : limits) {
      Object value = limit.values().getFirst().value(frame);
      if (value == null) {
        return null;
      }
      boolean lower = limit.operator().charAt(0) == '>';
      boolean inclusive = limit.operator().length() == 2;
      byte[] key = Keys.extend(prefix, keyType(listed.size()), value);
      byte[] edge = lower == inclusive ? key : Keys.afterAll(key);
      if (lower && edge == null) {
        return null;
      } else if (lower && edge != null && Arrays.compareUnsigned(edge, from) > 0) {
        from = edge;
      } else if (!lower && edge != null && (to == null || Arrays.compareUnsigned(edge, to) < 0)) {
        to = edge;
      }
      // An exclusive bound at an end of long wraps around, and then limits nothing.
      if (linear && lower) {
        low = Math.max(low, (Long) value + (inclusive ? 0 : 1));
      } else if (linear) {
        high = Math.min(high, (Long) value - (inclusive ? 0 : 1));
      }
    }
    if (!listed.isEmpty()) {
      low = Keys.head(table, prefix);
      high = low;
    }
    boolean empty = low > high || (to != null && Arrays.compareUnsigned(from, to) >= 0);
    return empty ? null : new Range(from, to, low, high);
  }

  Touch touch(Range range) {
    return KeyLine.heads(table.name(), table.key().size() > 1, range.lowHead, range.highHead);
  }

  /** The touch of a range that was read only as far as a key. */
  Touch touchUpTo(Range range, byte[] key) {
    return table.key().isEmpty() || !Keys.isLinear(keyType(0))
        ? touch(range)
        : touch(new Range(range.from, range.to, range.lowHead, Keys.head(table, key)));
  }

  private PgType keyType(int index) {
    return table.type(table.key().get(index));
  }

  private static List<byte[]> sortedAndDistinct(List<byte[]> keys) {
    keys.sort(Arrays::compareUnsigned);
    var distinct = new ArrayList<byte[]>(keys.size());
    for (byte[] key : keys) {
      if (distinct.isEmpty() || !Arrays.equals(distinct.getLast(), key)) {
        distinct.add(key);
      }
    }
    return distinct;
  }
}
