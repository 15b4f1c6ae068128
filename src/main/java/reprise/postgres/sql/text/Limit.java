package reprise.postgres.sql.text;

import java.util.Optional;
import java.util.Set;

/** A query's outermost LIMIT, OFFSET and FETCH FIRST. */
public final class Limit {
  private static final Set<String> STARTS = Tokens.words("limit offset fetch");
  private static final Set<String> ENDS = Tokens.words("limit offset fetch for row rows");
  private static final Set<String> LOCKS_OR_STARTS = Tokens.words("limit offset fetch for");

  private Limit() {}

  public static boolean isIn(Tokens sql) {
    Tokens query = OrderBy.query(sql);
    return query.find(1, STARTS) < query.size();
  }

  /**
   * A query for up to {@code most} of the rows that it may choose from: all, or under an ORDER BY
   * those up to its last and all that tie with that. It locks none, and has the same parameters.
   *
   * @param fetched how many rows its client asked for, or 0 for all
   */
  public static Optional<String> candidateQuery(Tokens sql, int fetched, int most) {
    if (sql.is(0, "copy") || sql.is(0, "execute")) {
      return Optional.empty();
    }
    Tokens query = OrderBy.query(sql);
    String count = "NULL";
    String skipped = "0";
    for (int i = query.find(1, STARTS); i < query.size(); i = query.find(i + 1, STARTS)) {
      int from = query.is(i, "fetch") ? i + 2 : i + 1;
      Tokens number = query.slice(from, query.find(from, ENDS));
      if (query.is(i, "offset")) {
        skipped = number.text();
      } else if (!number.is(0, "all")) {
        count = number.size() == 0 ? "1" : number.text();
      }
    }
    String last =
        "least((%s)::bigint, nullif(%d, 0)) + coalesce((%s)::bigint, 0)"
            .formatted(count, fetched, skipped);
    String cut =
        OrderBy.items(query).isEmpty()
            ? "LIMIT greatest(%s, %d)".formatted(last, most)
            : "FETCH FIRST (coalesce(%s, %d)) ROWS WITH TIES".formatted(last, most);
    String uncut = query.slice(0, query.find(1, LOCKS_OR_STARTS)).text();
    return Optional.of("SELECT * FROM (%s %s) AS candidates LIMIT %d".formatted(uncut, cut, most));
  }
}
