package reprise.postgres.analysis.effects;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Command;

/** The columns in which a statement's triggers and routines insert {@link MadeValue}s. */
public final class InsertedColumns {
  /** A column that gets such a value in every row of one insert. All of them have one source. */
  public record Site(Command.Insert insert, Table table, String column, List<MadeValue> values) {
    public MadeValue value() {
      return values.getFirst();
    }

    /** Its name among the values that a replay gets for a row. */
    public String key() {
      return value().source() + " " + column;
    }
  }

  /**
   * @param root the qualified name under which a replay gets the values
   * @param sites one for each key
   */
  public record Target(String root, Table table, Map<String, Site> sites) {}

  /** By the qualified names of the relations that hold the rows. */
  public final Map<String, Target> targets = new HashMap<>();

  /** The expressions that make the values, and the inserts that store them, by identity. */
  public final Set<Object> code = Collections.newSetFromMap(new IdentityHashMap<>());

  public InsertedColumns(List<Site> sites) {
    for (Site site : sites) {
      Table table = site.table();
      code.add(site.insert());
      site.values().forEach(it -> code.add(it.origin()));
      for (Catalog.Relation part : table.parts) {
        String root = table.root().orElse(part).qualified();
        targets
            .computeIfAbsent(part.qualified(), _ -> new Target(root, table, new LinkedHashMap<>()))
            .sites
            .put(site.key(), site);
      }
    }
  }
}
