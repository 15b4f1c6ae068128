package reprise.run;

import java.util.List;
import java.util.stream.Stream;
import reprise.model.Statement;

/**
 * What drivers and frameworks ask about the server as they connect. The answers differ on any other
 * server, so every run accepts them as undecidable. A name ignores values, so no query belongs here
 * whose values choose what it asks, as that of {@code current_setting} does.
 */
public final class DriverQueries {
  private static final String TEXTS =
      """
      SELECT version()
      SELECT pg_catalog.version()
      SELECT version() AS version
      SHOW server_version
      SHOW server_version_num
      SELECT current_catalog
      SELECT current_database()
      SELECT pg_backend_pid()
      SELECT pg_catalog.pg_backend_pid()
      SELECT string_agg(word, ',') FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{}'::text[])
      SELECT * FROM information_schema.sequences
      """;

  /** ActiveRecord's map of types, whose OIDs differ after any restore. */
  private static final String TYPES =
      "SELECT t.oid, t.typname, t.typelem, t.typdelim, t.typinput, r.rngsubtype, t.typtype,"
          + " t.typbasetype FROM pg_type AS t LEFT JOIN pg_range AS r ON oid = rngtypid WHERE ";

  private static final List<String> OF_TYPES =
      List.of(
          "t.typname IN ('')",
          "t.typtype IN ('')",
          "t.typelem IN (0)",
          "t.typname IN ('') OR t.typtype IN ('') OR t.typinput = ''::regprocedure OR t.typelem IN"
              + " (0)");

  private static final List<StatementName> NAMES =
      Stream.concat(TEXTS.lines(), OF_TYPES.stream().map(TYPES::concat))
          .flatMap(text -> Stream.of(text, Statement.ON_A_REPLICA + text))
          .map(StatementName::of)
          .toList();

  private DriverQueries() {}

  public static boolean include(String sql) {
    return NAMES.contains(StatementName.of(sql));
  }

  /** A user's list, with these added. */
  public static List<StatementName> and(List<StatementName> accepted) {
    return Stream.concat(accepted.stream(), NAMES.stream()).distinct().toList();
  }
}
