package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Schema;
import reprise.postgres.server.Database;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;

/** Makes the test database's defaults give back captured values. */
final class ColumnDefaults {
  private static final String TAKE = "reprise.take";

  private final Database database;
  private final AsRestored restored;
  private final Schema production;
  private final Schema test;
  private final Set<String> changedCode;

  ColumnDefaults(
      Database database,
      AsRestored restored,
      Catalog production,
      Catalog test,
      Set<String> changedCode) {
    this.database = database;
    this.restored = restored;
    this.production = new Schema(production);
    this.test = new Schema(test);
    this.changedCode = changedCode;
  }

  /** The columns that get production's values, though other code than production's makes theirs. */
  List<String> untested() {
    var columns = new ArrayList<String>();
    for (Catalog.Relation table : test.catalog().relations()) {
      for (Catalog.Column column : table.columns()) {
        if (captured(table, column).filter(production::isVolatile).isPresent()
            && isChanged(table, column)
            && (column.fill().contains(TAKE) || test.isVolatile(column.fill()))) {
          columns.add(table.qualified() + "." + column.name());
        }
      }
    }
    return columns;
  }

  void install() {
    var identities =
        Set.copyOf(
            database.rows("SELECT attrelid, attname FROM pg_attribute WHERE attidentity <> ''"));
    for (Catalog.Relation table : test.catalog().relations()) {
      for (Catalog.Column column : table.columns()) {
        if (column.derived()
            || column.fill().isEmpty()
            || column.fill().contains(TAKE)
            || identities.contains(List.of("" + table.oid(), column.name()))) {
          continue;
        }
        String fill = standIn(table, column);
        if (!fill.equals(column.fill())) {
          database.execute(
              "ALTER TABLE ONLY %s ALTER %s SET DEFAULT %s"
                  .formatted(table.qualified(), Database.quote(column.name()), fill));
          restored.noteStandIn(table, column);
        }
      }
    }
  }

  /**
   * A made-up value is still computed, so that its errors and its cost show, unless it cannot be.
   */
  private String standIn(Catalog.Relation table, Catalog.Column column) {
    String fill = Repeatable.rewrite(column.fill());
    boolean cutOff =
        test.isCutOff(column.fill())
            || (production.isCutOff(column.fill())
                && production.isVolatile(column.fill())
                && !isChanged(table, column));
    if (!test.isVolatile(column.fill()) && !(cutOff && production.isVolatile(column.fill()))) {
      return fill;
    }
    String type =
        database.text(
            "SELECT format_type(atttypid, -1) FROM pg_attribute WHERE attrelid = ? AND attnum = ?",
            table.oid(),
            column.number());
    String given =
        "%s(%s, %s)"
            .formatted(TAKE, Database.literal(table.qualified()), Database.literal(column.name()));
    return cutOff
        ? "coalesce(%s::%s, (%s)::%s)".formatted(given, type, fill, type)
        : "reprise.instead(%s, (%s)::%s)".formatted(given, fill, type);
  }

  private boolean isChanged(Catalog.Relation table, Catalog.Column column) {
    Tokens sql = Tokens.of(column.fill());
    boolean callsChangedCode = false;
    for (int i = 0; i < sql.size(); i++) {
      callsChangedCode |=
          sql.is(i + 1, "(") && !sql.is(i - 2, "reprise", ".") && changedCode.contains(sql.name(i));
    }
    return callsChangedCode || restored.hadOtherDefault(table, column);
  }

  /** Production's default for the column. */
  private Optional<String> captured(Catalog.Relation table, Catalog.Column column) {
    return column.fill().isEmpty()
        ? Optional.empty()
        : production.catalog().relations().stream()
            .filter(it -> it.qualified().equals(table.qualified()))
            .flatMap(it -> it.columns().stream())
            .filter(it -> it.name().equals(column.name()) && !it.fill().isEmpty())
            .map(Catalog.Column::fill)
            .findFirst();
  }
}
