package reprise.sqltext;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SqlShapeTest {
  @Test
  void tracedExecutionsShareAShape() {
    var shape = SqlShape.ofQuery("/* a */ SELECT nextval('s'), 7, '--' ORDER BY 1 /*id='3'*/;");

    assertThat(shape.lead()).isEqualTo("/* a */ ");
    assertThat(shape.text()).isEqualTo("SELECT nextval('s'), $1, $2 ORDER BY 1");
    assertThat(shape.tail()).isEqualTo(" /*id='3'*/;");
    assertThat(SqlShape.key("-- a\nSELECT /* b */ 1,\n  $$/* c */$$ /* d */"))
        .isEqualTo("SELECT 1,\n  $$/* c */$$");
  }

  @Test
  void whatASettingMayTurnIntoAStringStays() {
    String sql = "SELECT 'a\\' /*', 1, '*/ --'";

    assertThat(SqlShape.key(sql)).isEqualTo(sql);
    assertThat(SqlShape.of(sql).text()).isEqualTo(sql);
  }

  @Test
  void noTextLosesATokenOrAByte() {
    String[] pieces = "select ,a,1,',',\",$$,/*,*/,/**/,--,\n, ,;,-,/,*,e,(".split(",", -1);
    var random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      String sql =
          random
              .ints(random.nextInt(12), 0, pieces.length)
              .mapToObj(it -> pieces[it])
              .collect(Collectors.joining());
      var shape = SqlShape.ofQuery(sql);
      String middle =
          shape.literals().isEmpty()
              ? shape.text()
              : Template.splicer(shape.text()).apply(shape.literals());

      assertThat(shape.lead() + middle + shape.tail()).isEqualTo(sql);
      assertThat(tokens(SqlShape.key(sql))).as(sql).isEqualTo(tokens(sql));
    }
  }

  private static List<String> tokens(String sql) {
    return Lexer.tokens(sql).stream().map(Token::text).toList();
  }
}
