package reprise.postgres.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SteadySqlTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          true  ! md5((random())::text)
          true  ! ('R'::text || public.uuid_generate_v4())
          true  ! (clock_timestamp() + '1 day'::interval)
          true  ! DO $$BEGIN PERFORM setval('s', (SELECT max(id) FROM t)); END$$
          true  ! INSERT INTO public.t (a, b) VALUES (-1, $1::numeric(10, 2))
          true  ! extract(epoch FROM now())
          false ! extract(quarter FROM late)
          false ! 0.5 ^ days
          false ! to_tsvector(body)
          false ! SELECT note::interval
          false ! SELECT count(*) FROM pg_catalog.pg_am
          false ! DO $$BEGIN EXECUTE 'SELECT 1'; END$$
          """)
  void onlyWhatIsListedIsSteady(boolean steady, String sql) {
    assertThat(SteadySql.is(Tokens.of(sql), Set.of())).isEqualTo(steady);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          true  ! SELECT id FROM risk ORDER BY score
          true  ! SELECT id FROM ranked r ORDER BY r.place DESC
          true  ! SELECT id FROM (SELECT id, 0.5 ^ days AS odds FROM parcel) s ORDER BY odds
          true  ! SELECT id FROM (SELECT id, power(2, days) odds FROM parcel) s ORDER BY odds
          true  ! WITH s (id, n) AS (SELECT id, power(2, days) AS odds FROM parcel) SELECT id FROM s ORDER BY n
          true  ! SELECT id FROM (SELECT id, days FROM parcel UNION ALL SELECT id, score FROM risk) s ORDER BY days
          true  ! SELECT id FROM parcel, power(2, days) AS odds ORDER BY odds
          true  ! SELECT id, score AS shown FROM risk ORDER BY shown
          false ! SELECT id FROM risk ORDER BY days
          false ! SELECT id FROM parcel ORDER BY score
          false ! SELECT to_char(days, 9) FROM parcel JOIN van USING (id) WHERE id IN (SELECT id FROM t) ORDER BY lower(name)
          false ! SELECT id, (SELECT json_agg(v) FROM van v) FROM parcel ORDER BY days
          false ! SELECT id FROM parcel p JOIN van v ON (similar(p.a, v.a)) ORDER BY days
          """)
  void aSortKeyIsFollowedToWhatComputesIt(boolean computed, String query) {
    var views =
        ComputedColumns.of(
            Map.of(
                "risk", "SELECT id, days, power(0.5, days) AS score FROM parcel",
                "ranked", "SELECT risk.id, risk.score + 1 AS place FROM risk"));
    assertThat(OrderBy.sortsOnCalls(Tokens.of(query), views)).isEqualTo(computed);
  }
}
