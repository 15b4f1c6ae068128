package reprise.postgres.proxy;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reprise.postgres.text.Tokens;

/**
 * The tables that could be read without running any code at a capture's start, and are not known to
 * have changed since. A gateway's workers share it.
 */
final class PlainTables {
  private final Map<String, Set<String>> columns;

  PlainTables(Map<String, Set<String>> columns) {
    this.columns = new ConcurrentHashMap<>(columns);
  }

  /**
   * The name of a {@link KeyLookup}'s table as the query spells it, or null if the query may run
   * code. {@code u.total} stands for {@code total(u)} unless it is a column.
   */
  @Nullable String readBy(Tokens lookup) {
    int from = lookup.find(0, Set.of("from"));
    int table = KeyLookup.tableAt(lookup, from);
    Set<String> known = columns.get(lookup.name(table));
    if (known == null) {
      return null;
    }
    for (int i = 1; i < lookup.size(); i++) {
      if (lookup.is(i - 1, ".")
          && i != table
          && !lookup.is(i, "*")
          && !known.contains(lookup.name(i))) {
        return null;
      }
    }
    String last = lookup.get(table).text();
    return table == from + 1 ? last : lookup.get(from + 1).text() + "." + last;
  }

  /** Gives up every table that the statement names. */
  void distrust(Tokens sql) {
    for (int i = 0; i < sql.size(); i++) {
      columns.remove(sql.name(i));
    }
  }
}
