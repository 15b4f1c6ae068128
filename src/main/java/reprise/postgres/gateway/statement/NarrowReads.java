package reprise.postgres.gateway.statement;

import java.util.List;
import java.util.stream.IntStream;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Guesses from a query's words whether the stop will find that it reads a few rows, and no whole
 * table. Then most commits give it no further place. A gateway has no parse tree to be sure.
 */
final class NarrowReads {
  private NarrowReads() {}

  /** Without {@code rowChanges}, only a primary key narrows a read. */
  static boolean include(Tokens query, Hints hints, boolean rowChanges) {
    List<String> names = IntStream.range(0, query.size()).mapToObj(query::name).toList();
    if (query.is(0, "with") || names.stream().anyMatch(hints.views()::contains)) {
      return false;
    }
    if (!query.has("from")) {
      return !query.has("table");
    }
    List<String> compared =
        IntStream.range(0, query.size())
            .filter(i -> meetsAParameter(query, i))
            .mapToObj(i -> query.name(i - 1))
            .toList();
    return rowChanges
        ? !compared.isEmpty()
        : names.stream()
            .map(hints.keys()::get)
            .filter(key -> key != null)
            .map(compared::contains)
            .reduce(Boolean::logicalAnd)
            .orElse(false);
  }

  private static boolean meetsAParameter(Tokens sql, int at) {
    int value = sql.is(at, "=", "any", "(") ? 3 : sql.is(at, "in", "(") ? 2 : 1;
    return (value > 1 || sql.is(at, "=")) && sql.is(at + value, Token.Kind.PARAMETER);
  }
}
