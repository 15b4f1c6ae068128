package reprise.postgres.gateway.probe;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Searches the catalog for a deferred trigger that reads its session's query, and that the start
 * did not know. A bypassing session may have made it. It locks no table.
 */
public final class DeferredReaders {
  public static final String CAUSE =
      "a deferred trigger that reads its query's text was made during the capture";

  private static final String NAMES = "(SELECT json_array_elements_text(?::json))";

  private static final String OF_OTHER_TABLES =
      """
      SELECT DISTINCT proname FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgdeferrable AND NOT tgisinternal AND relpersistence <> 't' AND relname::text NOT IN %s
      """
          .formatted(NAMES);

  /** What these routines and tables run. The OID of current_query is 817. */
  private static final String CODE =
      """
      WITH named (name) AS %s, tables AS (
        SELECT oid FROM pg_class WHERE relname = ANY (ARRAY(TABLE named)::name[]) AND relpersistence <> 't')
      SELECT prosrc FROM pg_proc
      WHERE proname = ANY (ARRAY(TABLE named)::name[]) AND oid >= 16384 AND probin IS NULL
      UNION ALL SELECT quote_ident(proname) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgrelid IN (TABLE tables) AND NOT tgisinternal
      UNION ALL SELECT 'current_query' FROM pg_attrdef
      WHERE adrelid IN (TABLE tables) AND adbin::text ~ ':funcid 817 '
      """
          .formatted(NAMES);

  private DeferredReaders() {}

  public static boolean areNew(Database database, Hazards.Quoting known) {
    var seen = new HashSet<String>();
    Collection<String> due = database.column(OF_OTHER_TABLES, json(known.atCommit()));
    while (!due.isEmpty()) {
      seen.addAll(due);
      List<String> code = database.column(CODE, json(due));
      if (due.stream().anyMatch(known.readers()::contains)
          || code.stream().anyMatch(Hazards.Quoting::isIn)) {
        return true;
      }
      due = namesIn(code, seen);
    }
    return false;
  }

  private static List<String> namesIn(List<String> code, Set<String> except) {
    return code.stream()
        .flatMap(it -> Tokens.of(it).list().stream())
        .map(Token::name)
        .filter(it -> !it.isEmpty() && !except.contains(it))
        .distinct()
        .toList();
  }

  private static String json(Collection<String> names) {
    return Json.MAPPER.writeValueAsString(names);
  }
}
