package reprise.postgres.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GivenCommandsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN EXECUTE command; END",
        "BEGIN EXECUTE NEW.command; END",
        "BEGIN CASE n WHEN 1 THEN EXECUTE CASE WHEN a THEN b END; END CASE; END",
        "BEGIN FOR r IN EXECUTE command LOOP END LOOP; END",
        "BEGIN EXECUTE (SELECT command FROM jobs); END",
        "BEGIN EXECUTE format('%s ALL', verb); END",
        "DECLARE q text := 'SELECT 1'; BEGIN SELECT command INTO q FROM jobs; EXECUTE q; END",
        "BEGIN q := 'SELECT 1'; IF true THEN q := command; END IF; EXECUTE q; END"
      })
  void aCommandFromElsewhereIsFound(String body) {
    assertThat(GivenCommands.areRunBy(Tokens.of(body))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN EXECUTE 'INSERT INTO ' || name || ' SELECT $1.*' USING NEW; END",
        "BEGIN RETURN QUERY EXECUTE format('SELECT * FROM %I', name); END",
        "DECLARE q text := 'SELECT 1'; BEGIN q := q || filter; EXECUTE q; END",
        "BEGIN q = format('DELETE FROM %I', name); EXECUTE q; END",
        "BEGIN SELECT CASE WHEN a THEN execute ELSE execute END INTO x FROM rights; END",
        "BEGIN RETURN (SELECT position('x' IN execute) FROM rights); END",
        "BEGIN GRANT EXECUTE ON FUNCTION f TO PUBLIC; END"
      })
  void aCommandThatIsSpeltOutIsNot(String body) {
    assertThat(GivenCommands.areRunBy(Tokens.of(body))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "EXECUTE 'SET ' || rest # true",
        "EXECUTE format('SELECT %I()', name) # true",
        "EXECUTE format('SELECT %L', value) || rest # true",
        "EXECUTE format('SELECT %1$L, 5 %% 2', f(value)) INTO n # false",
        "RETURN QUERY EXECUTE 'SELECT $1' USING value # false"
      })
  void onlyValuesMayBeLeftToRunTime(String step, boolean isPartly) {
    assertThat(GivenCommands.arePartlyRunByBodyIn("DO $$BEGIN " + step + "; END$$"))
        .isEqualTo(isPartly);
  }
}
