package reprise.postgres.analysis.effects;

import java.util.Map;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.tables.Table;

/**
 * What a query's result tells of one of its tables.
 *
 * @param places where it shows which columns
 */
public record Shown(Effects.Access read, Map<Catalog.Column, Integer> places) {
  /** Whether the numbers of its key tell all of a table's rows apart. */
  public static boolean canTellRowsOf(Table table) {
    return !table.key().isEmpty()
        && table.namesakes == null
        && table.key().stream()
            .allMatch(
                it ->
                    KeyValues.Family.of(it).orElse(KeyValues.Family.TEXT) != KeyValues.Family.TEXT);
  }
}
