package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.postgres.sql.text.PasswordMask;

class PasswordsTest {
  @Test
  void blanksAPasswordWhereverTheDumpIsCut() {
    assertBlanks(
        Map.of("password 'it''s'", "password 'xxxxx'"),
        "OPTIONS (password 'it''s', user 'me')",
        "OPTIONS (password 'xxxxx', user 'me')");
  }

  @Test
  void blanksARoutineThatContainsTheTextOfAnother() {
    String one = "SELECT dblink_exec('password=one', 'a');";
    String both = one + " SELECT dblink_exec('password=two', 'b');";
    String dump = "AS $$" + one + "$$ AS $$" + both + "$$";
    for (List<String> texts : List.of(List.of(one, both), List.of(both, one))) {
      var replacements = new LinkedHashMap<String, String>();
      texts.forEach(text -> replacements.put(text, PasswordMask.mask(text)));
      assertBlanks(replacements, dump, dump.replaceAll("one|two", "xxx"));
    }
  }

  @Test
  void masksAllOfAnAwkwardPasswordAndKeepsTheSyntax() {
    Map.of(
            "'password=a$b%c;d\\ e port=1'", "'password=xxxxxxxxxx port=1'",
            "E'password=\\'a\\\\b\\''", "E'password=\\'xxxx\\''",
            "$q$password=abc$q$", "$q$password=xxx$q$",
            "'?password=a&b&user=me'", "'?password=xxx&user=me'",
            "'host = db password = abc'", "'host = db password = xxx'",
            "WHERE id = 1 AND password = given", "WHERE id = 1 AND password = given",
            "format('password=%s', $1)", "format('password=%s', $1)")
        .forEach((code, masked) -> assertThat(PasswordMask.mask(code)).isEqualTo(masked));
  }

  @Test
  void masksAWholeStringAtAnyDepthAndInOtherSpellings() {
    Map.of(
            "EXECUTE 'ALTER ROLE a PASSWORD ''b|''''c'''",
                "EXECUTE 'ALTER ROLE a PASSWORD ''xxxxxxx'''",
            "DO $$ BEGIN ALTER ROLE a PASSWORD U&'b'; END $$",
                "DO $$ BEGIN ALTER ROLE a PASSWORD U&'x'; END $$",
            "OPTIONS (\"secret\" $p$a'b$p$, host 'h')", "OPTIONS (\"secret\" $p$xxx$p$, host 'h')",
            "connect(password => 'a|b')", "connect(password => 'xxx')",
            "dsn 'Uid=me;Pwd=abc;Port=1'", "dsn 'Uid=me;Pwd=xxx;Port=1'",
            "dsn 'PWD={a;b=c};Port=1'", "dsn 'PWD={xxxxx};Port=1'")
        .forEach((code, masked) -> assertThat(PasswordMask.mask(code)).isEqualTo(masked));
  }

  @Test
  void masksAPasswordWithSymbolsOrOneThatIsJoinedToItsString() {
    Map.of(
            "'host=h password=$a$b&c=\"d port=1'", "'host=h password=xxxxxxxxx port=1'",
            "'Pwd=%a;!b;Port=1'", "'Pwd=xxxxx;Port=1'",
            "f('password=' || 'abc', 'TABLE t')", "f('password=' || 'xxx', 'TABLE t')",
            "f(format('password=%s port=%s', 'abc', '1'::int), 'a')",
                "f(format('password=%s port=%s', 'xxx', '1'::int), 'a')",
            "DECLARE p text := 'abc'; BEGIN f('password=' || p)",
                "DECLARE p text := 'xxx'; BEGIN f('password=' || p)",
            "my $p = shift; f(\"password=$p\")", "my $p = shift; f(\"password=$p\")",
            "UPDATE t SET password=$1, a=2", "UPDATE t SET password=$1, a=2")
        .forEach((code, masked) -> assertThat(PasswordMask.mask(code)).isEqualTo(masked));
  }

  private static void assertBlanks(Map<String, String> replacements, String dump, String blanked) {
    for (int cut = 1; cut < dump.length(); cut++) {
      var passwords = new Passwords(replacements);
      var stored = new StringBuilder();
      for (String part : List.of(dump.substring(0, cut), dump.substring(cut), "")) {
        stored.append(new String(passwords.blank(part.getBytes(UTF_8)), UTF_8));
      }
      assertThat(stored).hasToString(blanked);
    }
  }
}
