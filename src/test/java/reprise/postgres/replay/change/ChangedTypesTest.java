package reprise.postgres.replay.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

class ChangedTypesTest {
  private static final ChangedTypes CHANGED =
      ChangedTypes.between(
          new RestoredCode(
              List.of(
                  column("t", "n", "bigint"),
                  column("t", "m", "integer"),
                  column("t", "name", "character varying(9)"),
                  column("u", "m", "integer"),
                  routine("rewritten", "integer", "SELECT 1"),
                  routine("widened", "integer", "SELECT 1"),
                  routine("all_rows", "SETOF t", "TABLE t"))),
          new RestoredCode(
              List.of(
                  column("t", "n", "bigint"),
                  column("t", "m", "bigint"),
                  column("t", "name", "character varying(20)"),
                  column("u", "m", "integer"),
                  column("u", "note", "text"),
                  column("added", "id", "bigint"),
                  routine("rewritten", "integer", "SELECT 2"),
                  routine("widened", "bigint", "SELECT 1"),
                  routine("all_rows", "SETOF t", "TABLE t"))));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET m = $1",
        "INSERT INTO public.t VALUES ($1, $2)",
        "INSERT INTO t (SELECT $1, $2)",
        "SELECT * FROM t UNION SELECT $1, $2, $3",
        "SELECT 1 FROM t x (a, b) WHERE b = $1",
        "SELECT 1 FROM (SELECT * FROM t) x (a, b) WHERE b = $1",
        "SELECT ($1, $2, $3)::t",
        "SELECT 1 FROM u WHERE note = $1",
        "INSERT INTO added VALUES ($1)",
        "SELECT widened() = $1",
        "SELECT 1 FROM all_rows() WHERE m = $1"
      })
  void aChangeMayGiveAnotherType(String statement) {
    assertThat(CHANGED.reach(statement)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = $1 WHERE name = $2",
        "SELECT * FROM t WHERE (n = $1)",
        "SELECT count(*) FROM t WHERE n = $1",
        "INSERT INTO t (n) VALUES ($1) RETURNING *",
        "INSERT INTO u VALUES ($1)",
        "SELECT rewritten() = $1"
      })
  void noChangeCan(String statement) {
    assertThat(CHANGED.reach(statement)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t (n, m) VALUES ($1, $2), (1, $3)",
        "INSERT INTO public.t (m, n) VALUES ($2, $1)",
        "UPDATE t SET m = m + $2 WHERE t.n = ANY ($1)",
        "SELECT m FROM t WHERE $1 = t.n AND m IN ($2, $3)",
        "SELECT n FROM t WHERE m = $2 UNION SELECT $1",
        "SELECT m, n FROM t UNION SELECT coalesce(m, $2), $1 FROM t",
        "SELECT widened($2), rewritten($1)",
        "UPDATE t SET m = $1::integer"
      })
  void onlyTheFirstParameterMeetsNoChange(String statement) {
    assertThat(CHANGED.spare(statement)).containsExactly(1);
  }

  private static Definition column(String table, String name, String type) {
    return new Definition("column", table + "." + name, table, type);
  }

  private static Definition routine(String name, String result, String body) {
    String text = "FUNCTION " + name + "()\n RETURNS " + result + "\n LANGUAGE sql\nAS " + body;
    return new Definition("routine", name + "()", name, text);
  }
}
