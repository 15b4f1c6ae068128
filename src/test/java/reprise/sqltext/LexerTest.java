package reprise.sqltext;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LexerTest {
  private static final List<String> PIECES =
      List.of(
          "'", "''", "\"", "E'", "\\", "$", "$$", "$a$", "--", "/*", "*/", "\n", " ", " ", "-", "+",
          "<", "=", "1", "2.", "e", ".5", "x", "U&", "é", "😀", "(", ")", ",", ";", "::", "by",
          "\\u");

  @Test
  void cutsEveryFormOfToken() {
    assertThat(
            Lexer.tokens(
                    "a$1 \"b\"\"\" 1.5e-3 $12 'c''' e'\\'' $t$ $$ $t$ x'0f' /* /* */ */ <=-1 ::"
                        + " 'd'\n"
                        + "'e' --f")
                .stream()
                .map(token -> token.kind() + " " + token.text()))
        .containsExactly(
            "WORD a$1",
            "QUOTED_NAME \"b\"\"\"",
            "NUMBER 1.5e-3",
            "PARAMETER $12",
            "STRING 'c'''",
            "STRING e'\\''",
            "STRING $t$ $$ $t$",
            "PREFIXED x'0f'",
            "SYMBOL <=",
            "SYMBOL -",
            "NUMBER 1",
            "SYMBOL ::",
            "STRING 'd'\n'e'");
  }

  @Test
  void splitsOnlyAtSemicolonsBetweenStatements() {
    String function =
        "create function f() begin atomic select case when a then 1 end; select 2; end";
    assertThat(Lexer.statements(" ;select ';' ; -- ;\n" + function + "; rule (a; b);/**/"))
        .containsExactly("select ';'", function, "rule (a; b)");
  }

  @Test
  void onlyTheirPlaceMakesWordsTheEndsOfABody() {
    List<String> statements =
        List.of(
            "select begin atomic from t",
            "create table t as select begin atomic from u",
            "create function f(begin atomic) return 1",
            "create or replace procedure p() begin atomic end",
            "create function f() begin atomic ; select s.end, 1 as case, 2 end; select 3 case; end",
            "create procedure p() begin atomic create procedure q() begin atomic select; end; end",
            "end");
    assertThat(Lexer.statements(String.join(";", statements))).isEqualTo(statements);
  }

  @Test
  void aTemplateKeepsWhatIsPartOfTheShape() {
    Template template =
        Template.of(
            "select a-1, -2, 'x'::char(3), nextval('s') from t where b=-3.5 order by 1, 2 limit 7");
    assertThat(template.statement().text())
        .isEqualTo(
            "select a-$1, $2, $3::char(3), nextval('s') from t where b=$4 order by 1, 2 limit $5");
    assertThat(template.arguments().stream().map(bytes -> new String(bytes, UTF_8)))
        .containsExactly("1", "-2", "'x'", "-3.5", "7");
    assertThat(Template.of("select $1, 2").statement().inline()).isFalse();
    assertThat(Template.of("create table t (a int default 1)").statement().inline()).isFalse();
  }

  @Test
  void anyTextSplicesBackExactly() {
    var random = new Random(1);
    for (int i = 0; i < 200_000; i++) {
      var text = new StringBuilder("select ");
      random.ints(random.nextInt(14), 0, PIECES.size()).forEach(n -> text.append(PIECES.get(n)));
      String sql = text.toString();
      Template template = Template.of(sql);
      assertThat(Template.splice(template.statement(), template.arguments())).isEqualTo(sql);
      assertThat(Lexer.statements(sql)).isNotEmpty();
      for (Token token : Lexer.tokens(sql)) {
        if (token.kind() == Token.Kind.STRING) {
          assertThat(StringLiterals.value(token.text()).isPresent() || sql.contains("\\")).isTrue();
        }
      }
    }
  }

  /** Any of these would take minutes if the lexer looked at the rest again for each token. */
  @Test
  @Timeout(120)
  void longRepetitionsTakeLinearTime() {
    for (String piece : List.of("+-", "/*", "$a", "$a$b", "' ", "'\n", "1e", "1.", "$1", "--\n")) {
      String sql = "select " + piece.repeat(500_000);
      Template template = Template.of(sql);
      assertThat(Template.splice(template.statement(), template.arguments()).equals(sql)).isTrue();
    }
  }
}
