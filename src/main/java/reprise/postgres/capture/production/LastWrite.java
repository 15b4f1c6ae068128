package reprise.postgres.capture.production;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.sqltext.Lexer;

/**
 * A write that is an idle session's last statement. The server shows it whatever came of it.
 *
 * @param schema that of its table, or empty if it names none
 * @param words its first keywords and names, and no value
 */
public record LastWrite(String schema, String table, List<String> words) {
  /** So few fit well within the text that a server keeps. */
  private static final int WORDS = 8;

  private static final Set<String> BEFORE_TABLE = Tokens.words("into from only");

  /** Text in another encoding may not convert. */
  private static final String QUERIES =
      """
      SELECT DISTINCT CASE WHEN getdatabaseencoding() = 'UTF8' THEN query
        ELSE substring(query FROM '^[[:ascii:]]*') END
      FROM pg_stat_activity
      WHERE datname = current_database() AND backend_type = 'client backend' AND state LIKE 'idle%'
        AND extract(epoch FROM query_start) * 1e6 > ? AND query ~* 'insert|update|delete|merge'
      """;

  /** Those that began after that time, of the sessions that this user may see. */
  public static List<LastWrite> since(long micros, Database database) {
    return database.column(QUERIES, micros).stream()
        .flatMap(
            query ->
                Lexer.statements(query).stream()
                    .map(Tokens::of)
                    .filter(sql -> sql.isAny(0, Verb.CHANGES))
                    .limit(1))
        .map(LastWrite::of)
        .distinct()
        .toList();
  }

  private static LastWrite of(Tokens sql) {
    int name = 1;
    while (sql.isAny(name, BEFORE_TABLE)) {
      name++;
    }
    List<String> words = wordsOf(sql);
    // The server may have cut the last one short.
    words = List.copyOf(words.subList(0, Math.clamp(words.size() - 1, 0, WORDS)));
    return sql.is(name + 1, ".")
        ? new LastWrite(sql.name(name), sql.name(name + 2), words)
        : new LastWrite("", sql.name(name), words);
  }

  /** Whether it may be a statement of the query that has these {@link #wordsOf words}. */
  public boolean mayBeIn(List<String> query) {
    return query.contains(table) && Collections.indexOfSubList(query, words) >= 0;
  }

  public static List<String> wordsOf(Tokens sql) {
    return IntStream.range(0, sql.size()).mapToObj(sql::name).filter(it -> !it.isEmpty()).toList();
  }
}
