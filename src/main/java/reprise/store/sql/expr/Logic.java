package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.store.sql.expr.TypedExpr.Bound;
import reprise.store.sql.syntax.TypeName;

/** AND, OR and IN, in three-valued logic, with the bounds that each puts on columns. */
final class Logic {
  static final TypeName BOOLEAN = TypeName.of(PgType.BOOL);

  private final Program program;
  private final Casts casts;
  private final Operators operators;

  Logic(Program program, Casts casts, Operators operators) {
    this.program = program;
    this.casts = casts;
    this.operators = operators;
  }

  TypedExpr junction(boolean all, List<TypedExpr> operands) {
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    TypedExpr.Code[] codes = operands.stream().map(TypedExpr::code).toArray(TypedExpr.Code[]::new);
    TypedExpr.Code code =
        frame -> {
          boolean unknown = false;
          for (TypedExpr.Code operand : codes) {
            Object value = operand.run(frame);
            if (value != null && (Boolean) value != all) {
              return value;
            }
            unknown |= value == null;
          }
          return unknown ? null : (Object) all;
        };
    return program
        .computed(BOOLEAN, operands.stream().allMatch(TypedExpr::constant), code)
        .withBounds(
            all
                ? operands.stream().flatMap(operand -> operand.bounds().stream()).toList()
                : sharedEqualities(operands));
  }

  /** Two or more constant items convert to one type together. Others are compared one by one. */
  TypedExpr in(TypedExpr operand, List<TypedExpr> items) {
    List<TypedExpr> constants = items.stream().filter(TypedExpr::constant).toList();
    var together = new ArrayList<>(List.of(operand));
    together.addAll(constants);
    PgType common = constants.size() < 2 ? null : Casts.commonType(together);
    var tests = new ArrayList<TypedExpr>();
    if (common != null) {
      tests.add(member(operand, constants, common));
    }
    for (TypedExpr item : items) {
      if (common == null || !item.constant()) {
        tests.add(operators.binary("=", operand, item));
      }
    }
    return junction(false, tests);
  }

  private TypedExpr member(TypedExpr operand, List<TypedExpr> items, PgType common) {
    PgType type = Operators.comparisonType("=", operand.type(), common);
    List<TypedExpr> values =
        items.stream().map(item -> casts.convert(casts.convert(item, common), type)).toList();
    TypedExpr sought = casts.convert(operand, type);
    Comparator<@Nullable Object> order = Comparator.nullsLast(Values.order(type));
    // The list is sorted once for each execution.
    TypedExpr sorted =
        program.computed(
            TypeName.of(type),
            true,
            frame -> {
              @Nullable Object[] list = new Object[values.size()];
              for (int i = 0; i < list.length; i++) {
                list[i] = values.get(i).value(frame);
              }
              Arrays.sort(list, order);
              return list;
            });
    TypedExpr test =
        program.computed(
            BOOLEAN,
            sought.constant(),
            frame -> {
              Object value = sought.value(frame);
              if (value == null || !(sorted.value(frame) instanceof Object[] list)) {
                return null;
              }
              if (Arrays.binarySearch(list, value, order) >= 0) {
                return true;
              }
              return list[list.length - 1] == null ? null : (Object) false;
            });
    return sought.column() < 0
        ? test
        : test.withBounds(List.of(new Bound(sought.column(), "=", values)));
  }

  /** A column that every alternative sets equal to something is equal to one of those values. */
  private static List<Bound> sharedEqualities(List<TypedExpr> alternatives) {
    var shared = new ArrayList<Bound>();
    for (int column :
        alternatives.getFirst().bounds().stream().map(Bound::column).distinct().toList()) {
      List<Bound> each =
          alternatives.stream()
              .flatMap(
                  alternative ->
                      alternative.bounds().stream()
                          .filter(bound -> bound.column() == column && bound.operator().equals("="))
                          .limit(1))
              .toList();
      if (each.size() == alternatives.size()) {
        shared.add(
            new Bound(column, "=", each.stream().flatMap(one -> one.values().stream()).toList()));
      }
    }
    return shared;
  }
}
