package reprise.postgres.replay.prepare;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.InsertedColumns.Site;
import reprise.postgres.analysis.effects.MadeValue;
import reprise.postgres.analysis.generated.InsertedValues;
import reprise.postgres.analysis.walk.DeepStack;
import reprise.postgres.analysis.walk.InsertSiteFinder;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;

/**
 * Gives a trigger to each table that has {@link InsertedValues}. It replaces a value only if that
 * is what its function gives on the test server, so code that now stores anything else shows. Its
 * name has it run after any that the change under test adds.
 */
public final class InsertTriggers {
  private InsertTriggers() {}

  /** {@code production} is the schema at the capture's start. */
  public static void install(Database database, Schema production) {
    var byTable = new TreeMap<String, Map<String, Site>>();
    var readers = new HashMap<String, String>();
    for (Catalog.Routine routine : production.catalog().routines()) {
      for (Site site : DeepStack.call(() -> InsertSiteFinder.in(production, routine))) {
        for (Catalog.Relation root : site.table().roots()) {
          if (InsertSiteFinder.mayReadBack(routine, site)) {
            readers.putIfAbsent(root.qualified(), routine.name());
          }
          byTable
              .computeIfAbsent(root.qualified(), _ -> new LinkedHashMap<>())
              .put(site.key(), site);
        }
      }
    }
    byTable.forEach(
        (table, sites) ->
            install(database, table, List.copyOf(sites.values()), readers.get(table)));
  }

  /** {@code reader} is a routine that may notice if its insert gives no row. */
  private static void install(
      Database database, String table, List<Site> sites, @Nullable String reader) {
    String oid =
        database.text(
            "SELECT (SELECT oid FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r',"
                + " 'p'))",
            table);
    if (oid.isEmpty()) {
      return;
    }
    Map<String, String> types =
        database.pairs(
            "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = "
                + oid);
    var replacements = new StringBuilder();
    for (Site site : sites) {
      String type = types.get(site.column());
      if (type != null) {
        String cell = "NEW." + Database.quote(site.column());
        // Once the column is dropped no key names it, so it is not looked up.
        replacements.append(
            "IF given ? %1$s THEN IF %2$s THEN %3$s := (given->>%1$s)::%4$s; END IF; END IF;\n"
                .formatted(
                    Database.literal(site.key()),
                    check(site.value(), cell, type),
                    cell,
                    site.value().kind() == MadeValue.Kind.TIME ? "timestamptz" : "text"));
      }
    }
    long number = Long.parseLong(oid);
    String giving =
        """
        DECLARE
          given jsonb := reprise.take(%d, %s);
        BEGIN
          IF given IS NULL THEN
            RETURN NEW;
          END IF;
          %s
        END;
        """
            .formatted(number, Database.literal(InsertedValues.ROWS), replacements);
    boolean reroutes = mayRouteRows(database, number, sites);
    if (reroutes && reader != null) {
      throw Failure.refused(
          ("%s is now partitioned by a time or ID that %s() inserts. A replay cannot give such a"
                  + " row production's value and also return it to RETURNING, FOUND or ROW_COUNT:"
                  + " replay the rest of the change without that partitioning")
              .formatted(table, reader));
    }
    String body =
        reroutes ? rerouting(database, table, giving) : "BEGIN " + giving + " RETURN NEW; END";
    database.execute(
        """
        CREATE OR REPLACE FUNCTION reprise.inserted_%1$d() RETURNS trigger LANGUAGE plpgsql
        SET search_path = pg_catalog, pg_temp AS %3$s;
        DROP TRIGGER IF EXISTS "~reprise_inserted_%1$d" ON %2$s;
        CREATE TRIGGER "~reprise_inserted_%1$d" BEFORE INSERT ON %2$s FOR EACH ROW EXECUTE FUNCTION reprise.inserted_%1$d();
        ALTER TABLE %2$s ENABLE ALWAYS TRIGGER "~reprise_inserted_%1$d"
        """
            .formatted(number, table, Database.literal(body)));
  }

  /** Whether the change under test has put such a column into a partition key. */
  private static boolean mayRouteRows(Database database, long table, List<Site> sites) {
    List<String> keys =
        database.column(
            "SELECT pg_get_partkeydef(relid) FROM pg_partition_tree(?::oid) WHERE NOT isleaf",
            table);
    return keys.stream()
        .flatMap(key -> Tokens.of(key).list().stream())
        .anyMatch(word -> sites.stream().anyMatch(it -> it.column().equals(word.name())));
  }

  /** No trigger may move a row to another partition, so this inserts it anew in its place. */
  private static String rerouting(Database database, String table, String giving) {
    List<String> columns =
        database.column(
            "SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = ?::regclass"
                + " AND attnum > 0 AND NOT attisdropped AND attgenerated = ''",
            table);
    return """
    BEGIN
      IF current_setting('reprise.rerouted', true) = 'on' THEN
        SET LOCAL reprise.rerouted = '';
        RETURN NEW;
      END IF;
      %s
      SET LOCAL reprise.rerouted = 'on';
      INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (NEW.%s);
      SET LOCAL reprise.rerouted = '';
      RETURN NULL;
    END
    """
        .formatted(giving, table, String.join(", ", columns), String.join(", NEW.", columns));
  }

  /** The clock of the database's code may stand still, for another trigger's sake. */
  private static String check(MadeValue value, String cell, String type) {
    String source = value.source();
    return switch (value.kind()) {
      case OPAQUE -> cell + " IS NOT NULL";
      case DERIVED -> "true";
      case STEADY -> "%s::text IS NOT DISTINCT FROM %s()::text".formatted(cell, source);
      case TIME ->
          (source.equals("clock_timestamp")
                  ? "%1$s BETWEEN (statement_timestamp() + interval '1 us')::%3$s AND %2$s()::%3$s"
                  : "%1$s = %2$s()::%3$s")
              .concat(" OR %1$s = reprise.%2$s()::%3$s")
              .formatted(cell, source, type);
    };
  }
}
