package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.List;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;

/** A statement's parameters. One of unknown type takes the type of its first use. */
final class Parameters {
  private static final int MAX = 65_535;

  private final List<PgType> types;

  Parameters(List<PgType> declared) {
    types = new ArrayList<>(declared);
  }

  TypedExpr reference(int number) {
    if (number < 1 || number > Math.max(MAX, types.size())) {
      throw new SqlError(SqlError.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    while (types.size() < number) {
      types.add(PgType.UNKNOWN);
    }
    int index = number - 1;
    TypedExpr.Code code = frame -> frame.parameters[index];
    if (types.get(index) != PgType.UNKNOWN) {
      return TypedExpr.constant(types.get(index), code);
    }
    return TypedExpr.unknown(
        code,
        type -> {
          PgType earlier = types.set(index, type);
          if (earlier != PgType.UNKNOWN && earlier != type) {
            throw new SqlError("42P08", "inconsistent types deduced for parameter $" + number);
          }
          return TypedExpr.constant(type, code);
        });
  }

  List<PgType> resolved() {
    int unknown = types.indexOf(PgType.UNKNOWN);
    if (unknown >= 0) {
      throw new SqlError("42P18", "could not determine data type of parameter $" + (unknown + 1));
    }
    return List.copyOf(types);
  }
}
