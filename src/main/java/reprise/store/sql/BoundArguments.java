package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.store.sql.syntax.Literal;

/** Turns a statement's arguments into values. */
final class BoundArguments {
  private BoundArguments() {}

  static List<PgType> declaredTypes(Statement statement) {
    var types = new ArrayList<PgType>(statement.parameterTypes().size());
    for (int oid : statement.parameterTypes()) {
      types.add(
          oid == 0
              ? PgType.UNKNOWN
              : PgType.of(oid)
                  .orElseThrow(
                      () -> SqlError.unsupported("a parameter of the type with OID " + oid)));
    }
    return types;
  }

  /** Reads literals into {@code values}, and returns their types. */
  static List<PgType> readLiterals(List<byte @Nullable []> sources, @Nullable Object[] values) {
    var types = new ArrayList<PgType>(values.length);
    for (int i = 0; i < values.length; i++) {
      Literal literal = Literal.of(Objects.requireNonNull(sources.get(i)));
      values[i] = literal.value();
      types.add(literal.type());
    }
    return types;
  }

  /** Reads the parameters of a Bind message into {@code values}. */
  static void readBound(
      Statement statement,
      List<byte @Nullable []> arguments,
      List<PgType> types,
      Inputs inputs,
      @Nullable Object[] values) {
    if (arguments.size() != types.size()) {
      throw new SqlError(
          arguments.isEmpty() ? SqlError.UNDEFINED_PARAMETER : SqlError.PROTOCOL_VIOLATION,
          "the statement needs " + types.size() + " parameters, and has " + arguments.size());
    }
    checkFormats(statement.parameterFormats(), types.size());
    for (int i = 0; i < values.length; i++) {
      byte[] bytes = arguments.get(i);
      if (bytes != null) {
        values[i] =
            Statement.isBinary(statement.parameterFormats(), i)
                ? types.get(i).fromBinary(bytes)
                : types.get(i).fromText(bytes, inputs::zone);
      }
    }
  }

  static void checkFormats(List<Integer> formats, int count) {
    if (formats.size() > 1 && formats.size() != count) {
      throw new SqlError(
          SqlError.PROTOCOL_VIOLATION,
          "bind message has " + formats.size() + " formats for " + count + " values");
    }
  }
}
