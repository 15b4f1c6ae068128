package reprise.postgres.replay.prepare;

import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Repeatable;

/** Makes the test database's defaults give back captured values. */
public final class ColumnDefaults {
  static final String TAKE = "reprise.take";

  private final Database database;
  private final DatabaseName name;
  private final Schema production;
  private final Schema test;
  private final ReplacedValues replaced;

  public ColumnDefaults(
      Database database, Schema production, Schema test, ReplacedValues replaced) {
    this.database = database;
    name = StandIns.nameOf(database);
    this.production = production;
    this.test = test;
    this.replaced = replaced;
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
        }
      }
    }
  }

  /**
   * A made-up value is still computed, so that its errors and its cost show, unless it cannot be.
   */
  private String standIn(Catalog.Relation table, Catalog.Column column) {
    String fill = Repeatable.rewrite(column.fill(), name);
    boolean cutOff =
        test.isCutOff(column.fill())
            || (production.isCutOff(column.fill())
                && production.isVolatile(column.fill())
                && !replaced.isChanged(table, column));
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
}
