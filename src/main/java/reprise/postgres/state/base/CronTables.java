package reprise.postgres.state.base;

import java.util.List;
import java.util.StringJoiner;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;

/**
 * What a restore has in place of pg_cron, which can be made in only one database of a server. Its
 * tables take production's rows, and no scheduler reads them.
 */
public final class CronTables {
  public static final String EXTENSION = "pg_cron";
  private static final String SCHEMA = "cron.";

  private CronTables() {}

  /** Makes them if the entries have the extension, and returns the entries without it. */
  static List<TocEntry> replace(Database database, Catalog production, List<TocEntry> entries) {
    List<TocEntry> others =
        entries.stream()
            .filter(it -> !it.is("(COMMENT - EXTENSION|EXTENSION -) " + EXTENSION))
            .toList();
    if (others.size() < entries.size()) {
      database.execute("CREATE SCHEMA cron");
      production.sequences().stream()
          .filter(
              it -> it.qualified().startsWith(SCHEMA) && !isDumped(it.oid(), "SEQUENCE", others))
          .forEach(it -> database.execute("CREATE SEQUENCE " + it.qualified()));
      production.relations().stream()
          .filter(it -> it.qualified().startsWith(SCHEMA) && it.kind().equals("r"))
          .filter(it -> !isDumped(it.oid(), "TABLE(?! DATA)", others))
          .forEach(it -> create(database, it));
    }
    return others;
  }

  private static boolean isDumped(long oid, String kind, List<TocEntry> entries) {
    return entries.stream().anyMatch(it -> it.is(kind) && it.oid() == oid);
  }

  private static void create(Database database, Catalog.Relation table) {
    var items = new StringJoiner(", ", " (", ")");
    for (Catalog.Column column : table.columns()) {
      String type = database.text("SELECT format_type(?::bigint::oid, -1)", column.type());
      items.add(Database.quote(column.name()) + " " + type);
    }
    if (!table.key().isEmpty()) {
      items.add(
          "PRIMARY KEY (%s)"
              .formatted(String.join(", ", table.key().stream().map(Database::quote).toList())));
    }
    database.execute("CREATE TABLE " + table.qualified() + items);
  }
}
