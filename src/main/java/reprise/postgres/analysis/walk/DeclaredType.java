package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** A variable's type, as far as it keeps the values of some {@link Family} as they are. */
sealed interface DeclaredType {
  DeclaredType OTHER = new Scalar(null, false);

  record Scalar(@Nullable Family family, boolean isArray) implements DeclaredType {}

  /** Its fields take their names and types from what it is given. */
  record AnyRecord() implements DeclaredType {}

  /** A table's row, whose fields are given values in this order. */
  record Row(List<String> names, List<Catalog.Column> columns) implements DeclaredType {}

  static DeclaredType of(long type) {
    for (Family family : Family.values()) {
      if (family.has(type) || family.has(ValueNumbers.elementOf(type))) {
        return new Scalar(family, !family.has(type));
      }
    }
    return OTHER;
  }

  /** {@code variables} are the names that may come before {@code %TYPE} and be no table's. */
  static DeclaredType of(Tokens declared, Schema schema, Set<String> variables) {
    Tokens type = declared.from(declared.is(0, "constant") ? 1 : 0);
    int end = type.size();
    if (type.is(end - 2, "%", "type")) {
      return type.is(end - 4, ".") && !variables.contains(type.name(0))
          ? ofColumn(schema.table(type.name(end - 5)), type.name(end - 3))
          : OTHER;
    } else if (type.is(end - 2, "%", "rowtype")) {
      return ofRow(schema, type.name(end - 3));
    } else if (end == 1 && type.is(0, "record")) {
      return new AnyRecord();
    }
    for (Family family : Family.values()) {
      if (type.is(0, Token.Kind.WORD)
          && !type.is(1, ".")
          && (type.isAny(0, family.casts())
              || (family == Family.TEXT && type.isAny(0, Set.of("char", "character"))))) {
        return new Scalar(family, type.has("[") || type.has("array"));
      }
    }
    return end == 1 || (end == 3 && type.is(1, ".")) ? ofRow(schema, type.name(end - 1)) : OTHER;
  }

  private static DeclaredType ofColumn(Table table, String name) {
    return table.columns().stream()
        .filter(it -> it.name().equals(name) && it.deterministic())
        .map(it -> of(it.type()))
        .findFirst()
        .orElse(OTHER);
  }

  private static DeclaredType ofRow(Schema schema, String name) {
    Table table = schema.table(name);
    boolean isOwnType =
        schema.catalog().types().stream()
            .anyMatch(it -> Tokens.of(it.qualified()).lastName().equals(name));
    return isOwnType ? OTHER : new Row(table.columnsOf(name), table.columns());
  }
}
