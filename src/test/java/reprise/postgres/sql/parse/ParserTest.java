package reprise.postgres.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.postgres.sql.parse.Code.Use;

final class ParserTest {
  private final Parser parser = new Parser(18);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT interval $1, date $2, $3[1], current_time($4)",
        "SELECT E'it\\'s', x'1F', 1_000, 0x1F, a.left, t.* FROM t",
        "SELECT a NOT LIKE b || '%' ESCAPE '!', a SIMILAR TO b, substring(a SIMILAR b ESCAPE c)",
        "SELECT a AT LOCAL, a IS NOT NFC NORMALIZED, f(a := 1, b => 2)",
        "SELECT * FROM (SELECT 1), LATERAL (VALUES (2)) JOIN ((TABLE a) UNION (TABLE b)) ON true",
        "SELECT a FROM t GROUP BY DISTINCT ROLLUP (a, (b, c))",
        "DELETE FROM ONLY (t) RETURNING WITH (OLD AS o) o.*",
        "MERGE INTO ONLY t USING (SELECT 1) s ON true WHEN NOT MATCHED BY SOURCE THEN DELETE",
        "COPY s.t (a, b) FROM STDOUT (ON_ERROR ignore) WHERE a > 0",
        "CREATE FUNCTION f(t.a%TYPE) RETURNS int LANGUAGE 'sql' AS 'SELECT 1'",
        "DROP FUNCTION f, g"
      })
  void readsWhatTheLibraryAloneDoesNot(String sql) {
    assertThat(commands(parser.statements(sql)))
        .hasSize(1)
        .noneMatch(Command.Unknown.class::isInstance);
  }

  @Test
  void keywordsAreThoseOfTheServersVersion() {
    assertThat(firstValue(new Parser(15).statements("SELECT system_user")))
        .isEqualTo(new Expr.Name(List.of("system_user"), false));
    assertThat(firstValue(parser.statements("SELECT system_user")))
        .isEqualTo(new Expr.Call("system_user", List.of()));
  }

  @Test
  void deepBracketsChangeNothing() {
    assertThat(
            firstValue(parser.statements("SELECT " + "(".repeat(50) + "f(a, 1)" + ")".repeat(50))))
        .isEqualTo(firstValue(parser.statements("SELECT f(a, 1)")));
  }

  @Test
  void clausesBehindBracketsBelongToTheQueryInside() {
    assertThat(parser.statements("((SELECT a FROM t ORDER BY b)) LIMIT 1").steps())
        .isEqualTo(parser.statements("SELECT a FROM t ORDER BY b LIMIT 1").steps());
  }

  @Test
  void findsEachStatementOfPlPgSql() {
    Code code =
        parser.plPgSql(
            """
            #variable_conflict use_variable
            <<top>> DECLARE
              c CURSOR (k int) FOR SELECT 1;
            BEGIN
              SELECT a INTO new.a FROM t;
              SELECT a FROM t INTO STRICT x, y;
              IF (CASE WHEN a THEN b END) THEN INSERT INTO t VALUES (1) RETURNING a INTO x;
              ELSIF b THEN x[1] := 2;
              ELSE FOR i IN 1..10 LOOP RETURN QUERY SELECT i; END LOOP;
              END IF;
              CASE x WHEN 1, 2 THEN RETURN NEXT x; END CASE;
              FOR r IN EXECUTE 'SELECT 1' USING x LOOP EXIT top WHEN r.a; END LOOP;
            EXCEPTION WHEN others THEN RAISE NOTICE '%', f() USING hint = g();
              RETURN new;
            END top;
            ;CHECK (value > 0)
            """);
    assertThat(commands(code)).noneMatch(Command.Unknown.class::isInstance);
    assertThat(code.steps().stream().map(Code.Step::use).filter(use -> use != Use.NONE))
        .containsExactly(
            Use.EACH_ROW,
            Use.FIRST_ROW,
            Use.RETURN_NEXT,
            Use.RETURN_NEXT,
            Use.EACH_ROW,
            Use.RETURN);
    assertThat(
            code.steps().stream()
                .flatMap(step -> step.targets().stream())
                .map(name -> String.join(".", name.parts())))
        .containsExactly("new.a", "x", "y", "x", "x", "r");
    assertThat(code.leaves()).contains(new Expr.Name(List.of("value"), false));
    assertThat(code.catches()).isTrue();
    assertThat(code.variables()).contains("c", "k", "i", "top.c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "BEGIN IF a THEN END", "BEGIN SELECT FROM FROM; END", "x"})
  void brokenCodeIsUnknown(String body) {
    assertThat(commands(parser.plPgSql(body))).anyMatch(Command.Unknown.class::isInstance);
  }

  private static List<Command> commands(Code code) {
    return code.steps().stream().map(Code.Step::command).toList();
  }

  private static Expr firstValue(Code code) {
    var query = (Command.Query) code.steps().getFirst().command();
    return ((Command.Select) query.body()).targets().getFirst().value();
  }
}
