package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.plan.read.Trace;

class CausesTest {
  private final Causes causes = new Causes();

  @Test
  void followsTransactionsAndCommitsTransitively() {
    assertThat(add(11, 10, 0, row(1))).isEqualTo(11);
    assertThat(add(12, 10, 0, row(2))).as("in the same transaction").isEqualTo(11);
    assertThat(add(21, 20, 10, row(3))).as("read its commit").isEqualTo(11);
    assertThat(add(31, 30, 20, row(4))).as("read the commit of one that did").isEqualTo(11);
    assertThat(add(41, 40, 5, row(5))).as("read a sound commit").isEqualTo(41);
  }

  @Test
  void aRowThatWasWrongStaysExplained() {
    add(10, 10, 5, row(1));
    assertThat(add(20, 20, 15, row(1))).isEqualTo(10);
    assertThat(add(30, 30, 25, Touch.row(Touch.Mode.READ, "other", 1))).isEqualTo(30);
    assertThat(add(40, 40, 35, new Touch(Touch.Mode.READ, "t", 0, 9)))
        .as("a range over it")
        .isEqualTo(10);
    assertThat(add(50, 50, 45, row(2))).as("its neighbour").isEqualTo(50);
  }

  @Test
  void readersOfOneBadCommitShareACause() {
    add(10, 10, 5, row(1));
    assertThat(add(20, 20, 5, row(2))).isEqualTo(10);
  }

  @Test
  void scansOfOneTableDoNotExplainEachOther() {
    add(10, 10, 5, Touch.wholeTable(Touch.Mode.READ, "t"));
    assertThat(add(20, 20, 5, Touch.wholeTable(Touch.Mode.READ, "t"))).isEqualTo(20);
  }

  @Test
  void theEarliestExplanationWins() {
    add(10, 10, 0, row(1));
    add(21, 20, 0, row(2));
    assertThat(add(22, 20, 10, row(3))).isEqualTo(10);
  }

  private static Touch row(long key) {
    return Touch.row(Touch.Mode.READ, "t", key);
  }

  private long add(long id, long transaction, long source, Touch read) {
    var request =
        new Request(
            new OrderKey(id, 1),
            transaction,
            Request.Kind.READ,
            id == transaction,
            false,
            0,
            new Call(Statement.plain("SELECT"), List.of(), new byte[0]),
            List.of(),
            List.of(Touch.row(Touch.Mode.READ, read.table(), Long.MIN_VALUE), read),
            new OutcomeBuilder().succeeded(1, 0),
            Request.Check.EXACT);
    return causes.add(new Trace(id, request, List.of(), source == 0, transaction, source));
  }
}
