package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementNameTest {
  @Test
  void namesThatUsersHaveSavedNeverChange() {
    assertThat(StatementName.of("SELECT version()")).hasToString("stmt-9a321eb948ec");
    assertThat(StatementName.of("UPDATE \"T\" SET a = -1, b = NULL WHERE c IN ($1, 'x');"))
        .hasToString("stmt-329f2ee425ca");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT random() /* trace 1 */        | select  RANDOM( ); -- trace 2
          SELECT f(1, 'a', NULL, true)         | SELECT f($1, E'b', -2.5, false)
          SELECT a FROM t WHERE b IN (1)       | SELECT a FROM "t" WHERE b IN ($1, $2, -3)
          SELECT ARRAY[1::int]                 | SELECT ARRAY[1::int, 2::int, 3::int]
          SELECT (a, b) IN ((1, 2))            | SELECT (a, b) IN ((1, 2), (3, 4), (5, 6))
          INSERT INTO t VALUES (1, now()) RETURNING a | INSERT INTO t VALUES (1, now()), (2, now()), (NULL, now()) RETURNING a
          FETCH 100 FROM "_django_curs_1401_sync_1" | FETCH 100 FROM "_django_curs_977_sync_23"
          FETCH ALL FROM c_7f3a9b_9            | FETCH ALL FROM c_55e0c1_a
          FETCH c_1; FOR SELECT f(1)           | FETCH c_2 FOR SELECT f(2);
          DECLARE c1 CURSOR FOR SELECT 1       | DECLARE c2 CURSOR FOR SELECT 2
          DELETE FROM t WHERE CURRENT OF c_1   | DELETE FROM t WHERE CURRENT OF c_2
          DO $$ BEGIN PERFORM f('a'); END $$   | DO 'BEGIN PERFORM f(''b''); END'
          CREATE FUNCTION f() AS $f_1$ SELECT 1 $f_1$ | CREATE FUNCTION f() AS $f_2$ SELECT 2 $f_2$
          """)
  void executionsOfOneStatementShareAName(String one, String other) {
    assertThat(StatementName.of(one)).isEqualTo(StatementName.of(other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT a FROM t1                     | SELECT a FROM t2
          SELECT a FROM t                      | SELECT a FROM "T"
          SELECT f(1)                          | SELECT f(1, 1)
          SELECT a - 1                         | SELECT a + 1
          SELECT a IS NULL                     | SELECT a IS TRUE
          SELECT a IN (1, 2)                   | SELECT a IN (1, random())
          FETCH ALL FROM orders_1              | FETCH ALL FROM prices_1
          FETCH c FOR TABLE t1                 | FETCH c FOR TABLE t2
          MOVE c FOR DO 'BEGIN f(); END'       | MOVE c FOR DO 'BEGIN g(); END'
          EXECUTE s(1) FOR SELECT a            | EXECUTE s(1) FOR SELECT b
          EXECUTE s_1                          | EXECUTE s_2
          DECLARE c CURSOR FOR TABLE t1        | DECLARE c CURSOR FOR TABLE t2
          DO $$ BEGIN PERFORM f(); END $$      | DO $$ BEGIN PERFORM g(); END $$
          DO $$ BEGIN EXECUTE 'TABLE a'; END $$ | DO $$ BEGIN EXECUTE 'TABLE b'; END $$
          """)
  void otherStatementsHaveOtherNames(String one, String other) {
    assertThat(StatementName.of(one)).isNotEqualTo(StatementName.of(other));
  }

  @Test
  void anyTextHasAName() {
    var random = new SplittableRandom(1);
    String[] parts =
        "do as in array execute ( ) [ ] , - 1 ' $$ $a$ E'x' \" ; null /* a".split(" ", -1);
    for (int i = 0; i < 20_000; i++) {
      var sql = new StringBuilder();
      random.ints(12, 0, parts.length).forEach(part -> sql.append(parts[part]).append(' '));
      assertThat(StatementName.of(sql.toString()).toString()).matches(StatementName.SYNTAX);
    }
  }
}
