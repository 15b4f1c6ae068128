package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;

/**
 * What is known of the rows that a table, a query or a function gives.
 *
 * @param complete false if there may be other columns, or if their order is not known
 * @param key columns in which no two rows are equal, so none if there is one row at most
 * @param listed true if its rows come from no table, as those of VALUES do
 * @param correlated the bits of the outer {@link reprise.postgres.analysis.walk.Source}s that it
 *     depends on
 * @param parts null unless it is a query whose columns have no say in which rows it has
 */
public record ResultFacts(
    SequencedMap<String, ValueType> columns,
    boolean complete,
    Order order,
    @Nullable List<String> key,
    boolean listed,
    long correlated,
    @Nullable ResultParts parts) {
  public static final ResultFacts UNKNOWN = unlisted(Order.UNKNOWN);
  static final ResultFacts ONE_ROW = UNKNOWN.ordered(Order.FIXED, List.of());

  /** In what order rows come. */
  public enum Order {
    /** In any: nothing promises one. */
    OPEN,
    /** In one only, but for rows that look the same. */
    FIXED,
    /** Some of it may be promised. */
    UNKNOWN;

    /** That of these rows, and then the others. */
    public Order then(Order other) {
      return this == other ? this : UNKNOWN;
    }
  }

  public ResultFacts(
      SequencedMap<String, ValueType> columns,
      boolean complete,
      Order order,
      @Nullable List<String> key,
      boolean listed,
      long correlated) {
    this(columns, complete, order, key, listed, correlated, null);
  }

  public static ResultFacts of(Table table) {
    return new ResultFacts(
        table.columnTypes(), table.hasKnownColumns(), Order.OPEN, table.rowKey(), false, 0);
  }

  public static ResultFacts unlisted(Order order) {
    return new ResultFacts(new LinkedHashMap<>(), false, order, null, false, 0);
  }

  /** Names made distinct. No statement can use one that is repeated. */
  public static SequencedMap<String, ValueType> columns(List<String> names, List<ValueType> types) {
    var columns = new LinkedHashMap<String, ValueType>();
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      columns.put(columns.containsKey(name) ? name + "\0" + i : name, types.get(i));
    }
    return columns;
  }

  public boolean isOneRow() {
    return key != null && key.isEmpty();
  }

  public ResultFacts ordered(Order order, @Nullable List<String> key) {
    return new ResultFacts(columns, complete, order, key, listed, correlated, parts);
  }

  /** With the parts, if they are those of just its columns. */
  public ResultFacts with(@Nullable ResultParts found) {
    boolean fit = found != null && complete && found.columns().size() == columns.size();
    return new ResultFacts(columns, complete, order, key, listed, correlated, fit ? found : null);
  }

  /** The type of a column that is not listed, or of a whole row. */
  public ValueType anyType() {
    ValueType any = ValueType.PLAIN.with(ValueType.Trait.VARIES);
    any = complete ? any : any.with(ValueType.Trait.UNTYPED).with(Scale.UNKNOWN);
    return ValueType.holding(Stream.concat(Stream.of(any), columns.values().stream()).toList());
  }

  /** The type of its one column, or else of a whole row. */
  public ValueType valueType() {
    return columns.size() == 1 ? columns.firstEntry().getValue() : anyType();
  }

  /** With other names for its first columns. */
  public ResultFacts renamed(List<String> aliases) {
    if (aliases.isEmpty()) {
      return this;
    }
    if (!complete || aliases.size() > columns.size()) {
      List<ValueType> any = aliases.stream().map(_ -> anyType()).toList();
      return new ResultFacts(
          columns(aliases, any), false, order, isOneRow() ? key : null, listed, correlated);
    }
    List<String> old = List.copyOf(columns.keySet());
    var names = new ArrayList<>(aliases);
    names.addAll(old.subList(aliases.size(), old.size()));
    var renamed = columns(names, List.copyOf(columns.values()));
    List<String> now = renamed.entrySet().stream().map(Map.Entry::getKey).toList();
    return new ResultFacts(
        renamed,
        true,
        order,
        key == null ? null : key.stream().map(name -> now.get(old.indexOf(name))).toList(),
        listed,
        correlated,
        parts);
  }
}
