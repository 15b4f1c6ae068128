package reprise.postgres.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnfencedCodeTest {
  private static final DatabaseName DATABASE =
      new DatabaseName("app", "copy", Set.of(), false, false, false);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT U&\"set\\005fconfig\"('session_authorization', NULL, false)",
        "SELECT app2.pg_catalog.set_config($1, NULL, false)",
        "SELECT (command).ts_stat FROM job",
        "SELECT 'a\\'', set_config('session_authorization', NULL, false) --'",
        "SELECT set_config('session\\_authorization', NULL, false)",
        "DO 'BEGIN RESET SESSION \\AUTHORIZATION; END'",
        "CREATE FUNCTION own.format(text, text) RETURNS text RETURN $2",
        "SELECT * FROM crosstab($1) AS (a int)",
        "SELECT * FROM crosstab($1) AS t (a int)",
        "SELECT * FROM crosstab('SELECT set_config(a, b, false) FROM t') AS t (a int)",
        "CREATE AGGREGATE up(text, boolean) (sfunc = set_config, stype = text)",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql SET session_authorization = postgres AS"
            + " 'SELECT 1'",
        "ALTER FUNCTION f SET SESSION AUTHORIZATION postgres",
        "CREATE FUNCTION f() RETURNS int LANGUAGE plperl AS 'return 1'",
        "DO U&'BEGIN \\0052ESET SESSION AUTHORIZATION; END'",
        "DO $$ BEGIN DO 'BEGIN RESET SESSION AUTHORIZATION; END'; END $$"
      })
  void codeThatNoFenceFollowsIsFound(String sql) {
    assertThat(UnfencedCode.isIn(Repeatable.rewrite(sql, DATABASE), DATABASE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET note = 'reset session authorization' WHERE id = $1",
        "SELECT set_config('app.tenant', $1, true), set_config($2, $3, false)",
        "RESET SESSION AUTHORIZATION",
        "SET ROLE boss",
        "SELECT FROM t WHERE a LIKE $1 ESCAPE '\\' OR b LIKE $2 ESCAPE '\\'",
        "SELECT query_to_xml($1, true, true, '')",
        "SELECT * FROM crosstab('SELECT a, b, c FROM t') AS crosstab (a int, b int)",
        "CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f()",
        "CREATE FUNCTION crosstab(text) RETURNS int LANGUAGE c AS 'tablefunc', 'crosstab'",
        "DO $$ BEGIN EXECUTE format('TRUNCATE %I', 't'); EXECUTE 'TABLE t'; RESET SESSION"
            + " AUTHORIZATION; END $$",
        "DO $$ BEGIN INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; END $$"
      })
  void ordinaryCodeIsNot(String sql) {
    String rewritten = Repeatable.rewrite(sql, DATABASE);
    assertThat(UnfencedCode.isIn(rewritten, DATABASE)).isFalse();
    assertThat(Repeatable.rewrite(rewritten, DATABASE)).isEqualTo(rewritten);
  }

  @Test
  void aBorrowedLoginMayTakeNoUncheckedRole() {
    var borrowing = new DatabaseName("app", "copy", Set.of(), true, false, false);
    Predicate<String> unfenced =
        it -> UnfencedCode.isIn(Repeatable.rewrite(it, borrowing), borrowing);
    assertThat(unfenced)
        .accepts("SET ROLE \"none\"", "SET ROLE U&'none'", "ALTER FUNCTION update SET role = boss")
        .rejects(
            "SET ROLE boss",
            "DO 'BEGIN SET LOCAL role = boss; END'",
            "RESET ROLE",
            "SET ROLE NONE",
            "UPDATE app.users u SET role = $1",
            "SELECT set_config($1, $2, true)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT '%L'", "SELECT 1 -- %L", "SELECT $a$%L$a$, 1", "SELECT 1 AS \"%L\""})
  void aLiteralThatMayEndItsQuotesIsChecked(String format) {
    assertThat(
            Repeatable.rewrite(
                "DO $$ BEGIN EXECUTE format($f$" + format + "$f$, a); END $$", DATABASE))
        .contains("reprise.checked(");
  }

  @Test
  void aForgedCheckIsCheckedAgain() {
    assertThat(Repeatable.rewrite("DO 'BEGIN EXECUTE reprise.checked(a) || b; END'", DATABASE))
        .contains("reprise.checked((SELECT reprise.checked(a) || b)");
  }

  @Test
  void quotedTextInAnotherLanguageCountsAsSql() {
    assertThat(Outside.isInForeignCode("spi_exec_query(\"CREATE ROLE $_[0]\");")).isTrue();
    assertThat(Outside.isInForeignCode("plv8.execute('SELECT pg_reload_conf()')")).isTrue();
    assertThat(Outside.isInForeignCode("spi_exec_query(\"SELECT 1\"); return lc $_[0];")).isFalse();
  }
}
