package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.model.Call;
import reprise.model.Statement;
import reprise.postgres.directions.Directions;

class CommentedStatementsTest {
  private final ReplayShapes shapes =
      new ReplayShapes(
          ReplayAttempt.Ticket.parse(
              "{\"database\":\"d\",\"run\":\"r\",\"settings\":[],\"types\":{}}"),
          ReplayShapes.newCache());

  @Test
  void commentsAroundAStatementMakeNoNewShape() {
    ReplayShape plain = shapes.of(inline("SELECT $1"));
    assertThat(shapes.of(inline("/* a */ SELECT $1 /* b */"))).isSameAs(plain);
    assertThat(shapes.of(inline("SELECT $1; -- c"))).isSameAs(plain);
    assertThat(shapes.of(Statement.plain("SELECT $1"))).isNotSameAs(plain);
  }

  @Test
  void eachExecutionIsSentWithItsOwnComments() {
    assertThat(sent("/* SELECT now(), $1 */ SELECT now(), $1; -- $2"))
        .isEqualTo("/* SELECT now(), $1 */ SELECT reprise.now(), 7; -- $2");
    assertThat(sent("SELECT now(), $1 /* b */")).isEqualTo("SELECT reprise.now(), 7 /* b */");
    assertThat(sent("SELECT $1, '/* c */'")).isEqualTo("SELECT 7, '/* c */'");
    assertThat(sent("/* ping */")).isEqualTo("/* ping */");
  }

  private String sent(String text) {
    return shapes.text(
        new Call(inline(text), List.of("7".getBytes(UTF_8)), new byte[0]),
        new Directions(Directions.Action.RUN));
  }

  private static Statement inline(String text) {
    return new Statement(text, true, List.of(), List.of(), List.of(), List.of());
  }
}
