package reprise.postgres.replay.prepare;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.state.describe.NameResolution;

/** Makes the test database's defaults give back captured values. */
public final class ColumnDefaults {
  static final String TAKE = "reprise.take";

  /** The types of columns whose values stay the same if they are read as another and assigned. */
  private static final Pattern READABLE =
      Pattern.compile(
          "(text|character varying) as .*|bpchar as (text|character"
              + " varying)|(smallint|integer|bigint) as"
              + " (integer|bigint)|(smallint|integer|bigint|numeric|real|double precision) as"
              + " (numeric|double precision)|(date|timestamp without time zone) as timestamp with"
              + " time zone");

  private final Database database;
  private final DatabaseName name;
  private final Schema production;
  private final Schema test;
  private final ReplacedValues replaced;
  private final Map<String, String> types = new HashMap<>();

  public ColumnDefaults(
      Database database, Schema production, Schema test, ReplacedValues replaced) {
    this.database = database;
    name = StandIns.nameOf(database);
    this.production = production;
    this.test = test;
    this.replaced = replaced;
  }

  void install(NameResolution resolution) {
    var identities =
        Set.copyOf(
            database.rows("SELECT attrelid, attname FROM pg_attribute WHERE attidentity <> ''"));
    Map<String, String> defaults =
        database.pairs("SELECT concat(adrelid, ' ', adnum), oid FROM pg_attrdef");
    for (Catalog.Relation table : test.catalog().relations()) {
      for (Catalog.Column column : table.columns()) {
        if (column.derived()
            || column.fill().isEmpty()
            || column.fill().contains(TAKE)
            || identities.contains(List.of("" + table.oid(), column.name()))) {
          continue;
        }
        long oid = Long.parseLong(defaults.getOrDefault(table.oid() + " " + column.number(), "0"));
        String fill = standIn(table, column, it -> baseType(it, resolution, oid));
        if (!fill.equals(column.fill())) {
          resolution
              .defining(
                  oid,
                  "ALTER TABLE ONLY %s ALTER %s SET DEFAULT %s"
                      .formatted(table.qualified(), Database.quote(column.name()), fill))
              .forEach(database::execute);
        }
      }
    }
  }

  /**
   * A made-up value is still computed, so that its errors and its cost show, unless it cannot be.
   */
  private String standIn(
      Catalog.Relation table, Catalog.Column column, UnaryOperator<String> baseType) {
    String fill = Repeatable.rewrite(column.fill(), name);
    boolean cutOff =
        test.isCutOff(column.fill())
            || (production.isCutOff(column.fill())
                && production.isVolatile(column.fill())
                && !replaced.isChanged(table, column));
    if (!test.isVolatile(column.fill()) && !(cutOff && production.isVolatile(column.fill()))) {
      return fill;
    }
    String type = typeToGive(table, column, fill, baseType);
    String given =
        "%s('%d'::oid, %s)".formatted(TAKE, owner(table), Database.literal(column.name()));
    // The argument's name tells a later change of the column's type that this cast is not the
    // user's.
    String mark = type.equals(types.get(fill)) ? "" : "fresh => ";
    return cutOff
        ? "coalesce(reprise.instead(%s, NULL::%s), (%s)::%s)".formatted(given, type, fill, type)
        : "reprise.instead(%s, %s(%s)::%s)".formatted(given, mark, fill, type);
  }

  /**
   * The expression's own type, which is what a later change of the column's type casts from, if the
   * column's values can be read as that. Otherwise the column's.
   */
  private String typeToGive(
      Catalog.Relation table, Catalog.Column column, String fill, UnaryOperator<String> baseType) {
    String declared =
        database.text(
            "SELECT format_type(atttypid, -1) FROM pg_attribute WHERE attrelid = ? AND attnum = ?",
            table.oid(),
            column.number());
    String own = types.computeIfAbsent(fill, baseType);
    String stored = types.computeIfAbsent("NULL::" + declared, baseType);
    return own.equals(stored) || READABLE.matcher(stored + " as " + own).matches() ? own : declared;
  }

  /** The expression, which is of the default with that OID, does not run. */
  private String baseType(String expression, NameResolution resolution, long oid) {
    database.execute(
        "CREATE OR REPLACE FUNCTION reprise.type_of_default() RETURNS text LANGUAGE sql AS "
            + Database.literal(
                "SELECT pg_catalog.pg_typeof(CASE WHEN false THEN %s END)::oid::text"
                    .formatted(expression)));
    resolution.before(oid).forEach(database::execute);
    String type = database.text("SELECT reprise.type_of_default()");
    resolution.after(oid).forEach(database::execute);
    return database.text("SELECT format_type(?::oid, -1)", type);
  }

  /**
   * A table gets values under the name of its root. Its OID is no regclass in a default, which
   * would then depend on it.
   */
  private long owner(Catalog.Relation table) {
    List<Catalog.Relation> roots = production.table(table.name()).roots();
    return roots.size() == 1 && !table.ancestors().isEmpty()
        ? database.number(
            "SELECT coalesce(to_regclass(?)::oid::bigint, ?)",
            roots.getFirst().qualified(),
            table.oid())
        : table.oid();
  }
}
