package reprise.postgres.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface From {
  /** The name that an item is given, and those of its first columns. Both may be empty. */
  record Alias(String name, List<String> columns) {
    public static final Alias NONE = new Alias("", List.of());
  }

  /**
   * A table, a view or a WITH query.
   *
   * @param schema empty if the name has none
   */
  record Relation(String schema, String name, Alias alias, boolean sampled) implements From {}

  record Derived(Command query, Alias alias, boolean lateral) implements From {}

  /** One function, or those of a ROWS FROM. {@code columns} are those that it defines. */
  record Functions(List<Expr> calls, boolean numbered, Alias alias, List<Column> columns)
      implements From {}

  /** A column of a function that returns records. {@code type} is a cast of null. */
  record Column(String name, Expr.Cast type) {}

  record Join(
      Kind kind,
      From left,
      From right,
      @Nullable Expr on,
      List<String> using,
      boolean natural,
      Alias alias)
      implements From {
    /** A cross join is an inner one. */
    public enum Kind {
      INNER,
      LEFT,
      RIGHT,
      FULL
    }
  }
}
