package reprise.postgres.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingChangeTest {
  private static final SettingChange.Evaluator STRINGS =
      argument -> Optional.of(argument.string(0)).filter(it -> !it.isEmpty());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SET lock_timeout = '5s'               | ASSIGNMENT   | lock_timeout          | false | 5s
          SET LOCAL lock_timeout TO +100;       | ASSIGNMENT   | lock_timeout          | true  | 100
          SET SESSION "TimeZone" TO DEFAULT     | ASSIGNMENT   | timezone              | false |
          SET /* why */ App . "Tenant" = 'A'    | ASSIGNMENT   | app.tenant            | false | A
          SET local.tenant = 1                  | ASSIGNMENT   | local.tenant          | false | 1
          SET LOCAL session.id = 1              | ASSIGNMENT   | session.id            | true  | 1
          SET schema.version = 1                | ASSIGNMENT   | schema.version        | false | 1
          SET TIME ZONE 'UTC'                   | KEYWORDS     | timezone              | false | UTC
          SET SCHEMA 'shop'                     | KEYWORDS     | search_path           | false | shop
          SET NAMES 'UTF8'                      | KEYWORDS     | client_encoding       | false | UTF8
          SET LOCAL ROLE Clerk                  | KEYWORDS     | role                  | true  | clerk
          SET SESSION AUTHORIZATION "Bob"       | KEYWORDS     | session_authorization | false | Bob
          SET LOCAL SESSION AUTHORIZATION bob   | KEYWORDS     | session_authorization | true  | bob
          SET SESSION SESSION AUTHORIZATION bob | KEYWORDS     | session_authorization | false | bob
          RESET SESSION AUTHORIZATION           | RESET        | session_authorization | false |
          RESET app.tenant                      | RESET        | app.tenant            | false |
          RESET ALL                             | RESET        | all                   | false |
          DISCARD ALL                           | DISCARD      | all                   | false |
          """)
  void readsEachSpelling(
      String sql, SetCommand.Form form, String name, boolean local, String value) {
    SetCommand set = SetCommand.of(Tokens.of(sql)).orElseThrow();
    assertThat(set.form()).isEqualTo(form);
    assertThat(set.name()).isEqualTo(name);
    assertThat(set.local()).isEqualTo(local);
    assertThat(set.exactValue()).isEqualTo(Optional.ofNullable(value));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE users SET role = 'clerk'",
        "ALTER ROLE clerk SET lock_timeout = 1",
        "DISCARD PLANS",
        "SELECT set_config, 'set_config(' FROM t",
        "DO $$ BEGIN SET ROLE clerk; END $$"
      })
  void findsNoneInOtherStatements(String sql) {
    assertThat(SettingChange.in(Tokens.of(sql))).isEmpty();
  }

  @Test
  void findsNestedCallsAndLeavesComputedArgumentsOpen() {
    Tokens sql =
        Tokens.of("SELECT pg_catalog.set_config('App.A', set_config(f(1, 2), 'B', true), false)");
    assertThat(SettingChange.in(sql))
        .map(it -> it.name(STRINGS).orElse("?") + "=" + it.value(STRINGS).orElse("?"))
        .containsExactly("app.a=?", "?=B");
  }
}
