package reprise.postgres.gateway.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;

public class PlainQueryTest {
  public static final Hints HINTS =
      new Hints(
          Map.of(),
          List.of(),
          Set.of(),
          Set.of(),
          Set.of(),
          true,
          Map.of("t", List.of(List.of("id"), List.of("a", "b"))),
          Set.of("bump", "@@@"),
          Set.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT v FROM t WHERE id = $1;
          true  | select u.id, u.v from public.t u where u.id = $1::int and u.v > 3 limit 1
          true  | SELECT * FROM t WHERE a = 1 AND b = $1
          true  | SELECT v FROM t WHERE (id = $1)
          true  | SELECT "t".* FROM "t" WHERE (("t"."a" = ('1'::int8)) AND (b = $1)) LIMIT 1
          false | SELECT v FROM t WHERE NOT (id = $1)
          false | SELECT v FROM t WHERE (id = $1) = false
          false | SELECT v FROM t WHERE (id = $1 OR v = 1)
          false | SELECT (SELECT count(*) FROM t) FROM t WHERE id = $1
          false | SELECT * FROM t WHERE a = 1
          false | SELECT * FROM t WHERE id = v
          false | SELECT * FROM t WHERE id = 1 + v
          false | SELECT * FROM t WHERE v = 1 OR v = 2 AND id = 1
          false | SELECT * FROM t
          false | SELECT * FROM a_view WHERE id = 1
          false | SELECT * FROM t, a_view WHERE id = 1
          false | SELECT * FROM t NATURAL JOIN a_view WHERE id = 1
          false | SELECT * FROM t WHERE id = 1 AND true UNION TABLE a_view
          false | SELECT nextval($2) FROM t WHERE id = 1
          false | SELECT t.bump FROM t WHERE id = 1
          false | SELECT v @@@ 1 FROM t WHERE id = 1
          """)
  void onlyABriefReadWithNoEffectMayRunTwice(boolean expected, String sql) {
    PlainQuery query = read(sql);
    assertThat(query != null && query.byKey()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t     | SELECT count(*), coalesce(sum(v * 2), 0) FROM t WHERE a = ANY ($1)
          t s.w | SELECT x.v, n FROM t x LEFT JOIN s.w ON (w.n = x.id) ORDER BY a, b
          t     | SELECT v FROM t WHERE v IS NOT DISTINCT FROM w
          t w   | SELECT v FROM t, w WHERE a IN (1, 2) AND b = CAST($1 AS int)
          t w   | SELECT v FROM t WHERE EXISTS (SELECT 1 FROM w WHERE n = v)
                | SELECT v FROM t JOIN w ON n = v, a_view
                | SELECT v FROM t WHERE a IN (SELECT n FROM a_view)
                | SELECT v FROM t WHERE a IN (TABLE a_view)
                | SELECT v FROM (a_view JOIN t ON true)
                | SELECT v FROM t, w(1)
                | SELECT v FROM t, LATERAL f(v)
                | SELECT v FROM t.w.a_view
                | SELECT v FROM t WHERE a IN (WITH w AS (SELECT 1) SELECT n FROM w)
                | SELECT s.count(v) FROM t
                | SELECT "coalesce"(v) FROM t
                | SELECT U&"f"(v) FROM t
                | SELECT t.total FROM t
                | SELECT (t).total FROM t
                | SELECT CAST(v AS checked) FROM t
                | SELECT v::text.checked FROM t
          """)
  void everySourceOfAPlainQueryIsChecked(String tables, String sql) {
    PlainQuery query = read(sql);
    assertThat(
            query == null
                ? null
                : query.tables().stream().map(it -> new String(it, UTF_8)).collect(joining(" ")))
        .isEqualTo(tables);
  }

  private static PlainQuery read(String sql) {
    return PlainQuery.of(
        Tokens.of(sql), HINTS, Map.of("t", Set.of("id", "a", "b", "v"), "w", Set.of("n")));
  }
}
