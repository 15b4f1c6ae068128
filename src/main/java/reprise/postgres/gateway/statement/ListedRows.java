package reprise.postgres.gateway.statement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Tokens;

/** An INSERT of listed rows, which is sure to draw for each serial column that it leaves out. */
public final class ListedRows {
  private static final Set<String> CUTS = Tokens.words("limit offset fetch except intersect");

  private ListedRows() {}

  /** For one of several rows. */
  static @Nullable TableSequences of(Tokens sql, Map<String, List<Hazards.Serial>> serials) {
    return drawnBy(sql, serials, true);
  }

  public static @Nullable TableSequences ofAnyLength(
      Tokens sql, Map<String, List<Hazards.Serial>> serials) {
    return drawnBy(sql, serials, false);
  }

  private static @Nullable TableSequences drawnBy(
      Tokens sql, Map<String, List<Hazards.Serial>> serials, boolean several) {
    int name = TableSequences.target(sql);
    int list = name + (sql.is(name + 1, "as") ? 3 : 1);
    boolean named = sql.is(list, "(");
    if (!sql.is(0, "insert", "into") || !serials.containsKey(sql.name(name))) {
      return null;
    }
    int values = named ? list + sql.inside(list).size() + 2 : list;
    Tokens first = sql.inside(values + 1);
    if (!sql.is(values, "values", "(")
        || (several && !sql.is(values + first.size() + 3, ","))
        || sql.find(values, CUTS) < sql.size()
        || (!named && first.has("*"))) {
      return null;
    }
    List<String> given = sql.inside(list).split(",").stream().map(it -> it.name(0)).toList();
    int width = first.split(",").size();
    List<Hazards.Serial> drawn =
        serials.getOrDefault(sql.name(name), List.of()).stream()
            .filter(
                it -> named ? !given.contains(it.column().name()) : it.column().position() > width)
            .toList();
    return TableSequences.of(sql, drawn);
  }
}
