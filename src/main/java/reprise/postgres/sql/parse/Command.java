package reprise.postgres.sql.parse;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.text.Tokens;

/** One statement. */
public sealed interface Command {
  /**
   * A query, with the clauses that apply to all of it.
   *
   * @param limits the expressions of LIMIT, OFFSET and FETCH
   * @param cutsTies whether those may keep some rows of a tie and drop others
   */
  record Query(
      With with, Body body, List<Expr> order, List<Expr> limits, boolean cutsTies, Locking locking)
      implements Command {
    Query(Body body) {
      this(With.NONE, body, List.of(), List.of(), false, Locking.NONE);
    }

    /** Whether it is its body and no more. */
    public boolean isBare() {
      return with.queries().isEmpty() && order.isEmpty() && limits.isEmpty();
    }
  }

  /** What a query's FOR UPDATE and FOR SHARE clauses do. {@code keyOnly} is FOR KEY SHARE. */
  record Locking(
      boolean locks, boolean forUpdate, boolean keyOnly, boolean skipsLocked, List<String> of) {
    public static final Locking NONE = new Locking(false, false, false, false, List.of());

    public Locking and(Locking other) {
      boolean ofAll = (locks && of.isEmpty()) || (other.locks && other.of.isEmpty());
      return new Locking(
          locks || other.locks,
          forUpdate || other.forUpdate,
          keyOnly || other.keyOnly,
          skipsLocked || other.skipsLocked,
          ofAll ? List.of() : Stream.concat(of.stream(), other.of.stream()).toList());
    }

    /** Without OF, whose names mean nothing in a view or a subquery. */
    public Locking ofAll() {
      return new Locking(locks, forUpdate, keyOnly, skipsLocked, List.of());
    }

    /** As it applies to the item of FROM with that name. */
    public Locking on(String name) {
      return of.isEmpty() || of.contains(name) ? this : NONE;
    }
  }

  record With(boolean recursive, List<NamedQuery> queries) {
    static final With NONE = new With(false, List.of());
  }

  record NamedQuery(From.Alias alias, Command query) {}

  /** Where a query's rows come from. */
  sealed interface Body {}

  /**
   * @param into the table that it creates, or empty
   * @param groupingSets whether a row may count in several groups, as under ROLLUP
   */
  record Select(
      boolean distinct,
      List<Expr> distinctOn,
      List<Target> targets,
      String into,
      List<From> from,
      @Nullable Expr where,
      List<Expr> groups,
      boolean groupingSets,
      @Nullable Expr having,
      Map<String, Expr.Window> windows)
      implements Body {
    public static Select of(List<Expr> values, List<From> from) {
      List<Target> targets = values.stream().map(value -> new Target(value, "")).toList();
      return new Select(
          false, List.of(), targets, "", from, null, List.of(), false, null, Map.of());
    }
  }

  /** {@code label} is empty if it has none. */
  record Target(Expr value, String label) {}

  record Values(List<List<Expr>> rows) implements Body {}

  /** UNION, INTERSECT or EXCEPT. Only UNION ALL {@code appends}. */
  record Combination(Command left, Command right, boolean appends) implements Body {}

  /**
   * An INSERT, or a COPY FROM.
   *
   * @param columns empty if it names none
   * @param marksDefaults whether it is a COPY with the DEFAULT option
   * @param rows null for COPY
   * @param conditions those of ON CONFLICT, or of COPY's WHERE
   * @param filtersUpdates whether its DO UPDATE has a WHERE
   */
  record Insert(
      With with,
      From.Relation target,
      List<String> columns,
      boolean marksDefaults,
      boolean overridesUser,
      boolean overridesSystem,
      @Nullable Command rows,
      OnConflict onConflict,
      List<Assignment> assignments,
      List<Expr> conditions,
      boolean filtersUpdates,
      Returning returning)
      implements Command {}

  /** What an INSERT does with a row that is there already. */
  enum OnConflict {
    FAIL,
    SKIP,
    UPDATE
  }

  /**
   * An UPDATE, a DELETE or a MERGE.
   *
   * @param where for MERGE, its ON
   * @param join how that joins the target, on the left, with the rest
   * @param others the conditions of MERGE's actions, and the values that they insert
   */
  record Change(
      Kind kind,
      With with,
      From.Relation target,
      List<Assignment> assignments,
      List<From> from,
      @Nullable Expr where,
      From.Join.Kind join,
      boolean atCursor,
      List<Expr> others,
      Returning returning)
      implements Command {
    /** Its first word. */
    public enum Kind {
      UPDATE,
      DELETE,
      MERGE
    }
  }

  /** {@code subscripts} are those of a column of which only a part is set. */
  record Assignment(List<String> columns, Expr value, boolean partial, List<Expr> subscripts) {}

  /** {@code aliases} are the names that stand for the old and the new row. */
  record Returning(List<Target> targets, List<String> aliases) {
    public static final Returning NONE = new Returning(List.of(), List.of());
  }

  /** A statement that runs another and does not return its rows: EXPLAIN ANALYZE, or DECLARE. */
  record Wrapped(Command inner) implements Command {}

  /** EXECUTE of a prepared statement. */
  record Execute(List<Expr> arguments) implements Command {}

  /** PL/pgSQL's EXECUTE. */
  record Dynamic(Expr text, List<Expr> arguments) implements Command {}

  /** A DO block. */
  record Block(String language, String body) implements Command {}

  /**
   * A statement that defines, alters, drops or empties something.
   *
   * @param tables what it names as tables or views
   * @param names its other names that may be those of tables
   * @param expressions those that it has outside its query and any routine's body
   * @param query the one that it runs or keeps
   */
  record Definition(
      Tokens words,
      List<String> tables,
      List<String> names,
      List<Expr> expressions,
      @Nullable Command query,
      List<Clause> clauses)
      implements Command {}

  /** A statement that holds no expression that runs, such as SET, LOCK or a plain EXPLAIN. */
  record Utility(Tokens words) implements Command {}

  /** What the grammar does not accept. It may do anything. */
  record Unknown(Tokens words) implements Command {}
}
