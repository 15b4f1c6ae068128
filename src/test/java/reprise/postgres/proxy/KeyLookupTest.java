package reprise.postgres.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Tokens;

class KeyLookupTest {
  static final Hints HINTS =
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
    assertThat(KeyLookup.is(Tokens.of(sql), HINTS)).isEqualTo(expected);
  }
}
