package reprise.store.sql;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.pgtypes.PgType;
import reprise.pgtypes.PgType.Family;

/** Seeded, well-typed expressions over some columns. */
final class RandomExpressions {
  static final List<PgType> TYPES =
      Stream.of(PgType.values()).filter(type -> type != PgType.UNKNOWN).toList();

  /** A column as an expression names it. */
  record Named(String name, PgType type) {}

  private final RandomValues values;
  private final List<Named> columns;

  /**
   * Whether it may fail on some rows. Which rows a WHERE clause or a LIMIT evaluates is the
   * database's choice, so those must not.
   */
  private final boolean risky;

  RandomExpressions(RandomValues values, List<Named> columns, boolean risky) {
    this.values = values;
    this.columns = columns;
    this.risky = risky;
  }

  String any(int depth) {
    return of(values.pick(TYPES), depth);
  }

  /** An expression of the type's family, never of unknown type. */
  String of(PgType type, int depth) {
    if (depth == 0 || values.oneIn(4)) {
      List<Named> fitting = columns.stream().filter(c -> c.type.family == type.family).toList();
      return fitting.isEmpty() || values.oneIn(4)
          ? values.constant(type, true, !mayFailOnRows())
          : values.pick(fitting).name;
    }
    if (mayFailOnRows() && type == PgType.BOOL) {
      return new RandomExpressions(values, columns, false).of(type, depth);
    }
    if (!mayFailOnRows() && values.oneIn(12)) {
      return "coalesce(" + of(type, depth - 1) + ", " + of(sibling(type), depth - 1) + ")";
    }
    return switch (type.family) {
      case NUMBER -> number(type, depth - 1);
      case BOOLEAN -> "(" + condition(depth - 1) + ")";
      case STRING ->
          values.oneIn(2)
              ? "("
                  + of(type, depth - 1)
                  + " || "
                  + (values.oneIn(2)
                      ? printable(depth - 1)
                      : values.constant(type, false, !mayFailOnRows()))
                  + ")"
              : cast(
                  printable(depth - 1),
                  "text",
                  "varchar(3)",
                  "char(4)",
                  "char",
                  "character varying");
      case TIME ->
          cast(
              of(type, depth - 1),
              "timestamp",
              "timestamptz",
              "timestamp(2) with time zone",
              "timestamp(0)");
      default -> "(" + of(type, depth - 1) + " || " + values.constant(type, false) + ")";
    };
  }

  String condition(int depth) {
    if (depth > 0 && values.oneIn(2)) {
      return values.oneIn(5)
          ? "not (" + condition(depth - 1) + ")"
          : condition(depth - 1) + values.pick(" and ", " or ") + condition(depth - 1);
    }
    if (!columns.isEmpty() && !values.oneIn(3)) {
      Named column = values.pick(columns);
      return test(column.name, column.type, depth);
    }
    PgType type = values.pick(TYPES);
    return test(of(type, depth), type, depth);
  }

  /** A test of an operand. At depth 0 it is mostly against constants. */
  String test(String operand, PgType type, int depth) {
    Supplier<String> other =
        () ->
            values.oneIn(3)
                ? of(sibling(type), depth)
                : values.constant(values.oneIn(6) ? sibling(type) : type, false);
    String not = values.oneIn(6) ? " not" : "";
    return switch (values.pick(0, 0, 0, 0, 1, 2, 2, 3, 3, 4)) {
      case 0 ->
          operand
              + values.pick(" = ", " = ", " < ", " <= ", " > ", " >= ", " <> ", " != ")
              + other.get();
      case 1 -> other.get() + values.pick(" = ", " < ", " >= ") + operand;
      case 2 -> operand + not + " between " + other.get() + " and " + other.get();
      case 3 ->
          Stream.generate(other)
              .limit(values.pick(1, 2, 3, 6))
              .collect(joining(", ", operand + not + " in (", ")"));
      default -> operand + " is" + not + " null";
    };
  }

  /**
   * PostgreSQL's planner drops an operand that a NULL or a constant condition makes needless, and
   * its failures with it. So an expression that can fail on rows has neither.
   */
  private boolean mayFailOnRows() {
    return risky && !columns.isEmpty();
  }

  PgType sibling(PgType type) {
    return values.pick(TYPES.stream().filter(other -> other.family == type.family).toList());
  }

  /** PostgreSQL prints a constant timestamp only once a row needs it, so nothing may fail then. */
  private String printable(int depth) {
    return of(
        values.pick(TYPES.stream().filter(type -> !risky || type.family != Family.TIME).toList()),
        depth);
  }

  private String number(PgType type, int depth) {
    String left = of(type, depth);
    if (!risky) {
      return "("
          + cast(left, "numeric")
          + values.pick(" + ", " - ", " * ")
          + of(sibling(type), depth)
          + ")";
    }
    return switch (values.pick(0, 0, 0, 0, 1, 2, 3)) {
      case 0 -> left + values.pick(" + ", " - ", " * ", " / ", " % ") + of(sibling(type), depth);
      case 1 ->
          "("
              + left
              + values.pick(" + ", " * ")
              + values.constant(PgType.INT2, false, !mayFailOnRows())
              + ")";
      case 2 -> values.pick("- ", "+ ") + "(" + left + ")";
      default -> cast(left, "int", "bigint", "smallint", "numeric", "numeric(8, 2)", "decimal(5)");
    };
  }

  private String cast(String operand, String... types) {
    return "(" + operand + ")::" + values.pick(types);
  }

  static boolean hasExtremes(PgType type) {
    return type.family != Family.BOOLEAN && type.family != Family.BYTES;
  }
}
