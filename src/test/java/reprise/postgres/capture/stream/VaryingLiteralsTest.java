package reprise.postgres.capture.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.model.Statement;
import reprise.postgres.raw.Exchange;
import reprise.sqltext.Template;

class VaryingLiteralsTest {
  private static final String VARYING = "SELECT nextval('s'), 'it''s' FROM t WHERE id = %d";

  @Test
  void manyTextsBecomeOneShapeThatGivesThemBack() {
    List<Exchange> records = block(VARYING, 50, Exchange.Flag.EXTENDED);

    assertThat(records)
        .extracting(it -> it.statement.text())
        .containsOnly("SELECT nextval('s'), $1 FROM t WHERE id = $2");
    assertThat(records.stream().map(it -> Template.splice(it.statement, it.arguments)))
        .isEqualTo(IntStream.range(0, 50).mapToObj(VARYING::formatted).toList());
  }

  @Test
  void constantsAndNamedStatementsStayAsTheyAre() {
    assertThat(block(VARYING, 3, Exchange.Flag.EXTENDED)).noneMatch(it -> it.statement.inline());
    assertThat(block("SELECT 1 /* trace %d */", 50, Exchange.Flag.EXTENDED))
        .noneMatch(it -> it.statement.inline());
    assertThat(block(VARYING, 50, Exchange.Flag.PREPARED)).noneMatch(it -> it.statement.inline());
  }

  private static List<Exchange> block(String pattern, int count, Exchange.Flag how) {
    List<Exchange> records =
        IntStream.range(0, count)
            .mapToObj(
                i -> {
                  var record = new Exchange(Exchange.Type.STATEMENT, 1);
                  record.statement = Statement.plain(pattern.formatted(i));
                  record.set(how, true);
                  return record;
                })
            .toList();
    records.forEach(
        new VaryingLiterals(records.stream().map(it -> it.statement).toList())::takeOut);
    return records;
  }
}
