package reprise.postgres.gateway.record;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.gateway.record.EarlierStatementsTest.named;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import reprise.postgres.gateway.statement.StatementPool;

class KeptStatementsTest {
  private final AtomicLong charged = new AtomicLong();
  private final StatementPool pool = new StatementPool(15_000, charged::addAndGet);

  @Test
  void equalTextsCountOnceAndOthersAreForgottenAtTheLimit() {
    var one = new KeptStatements(pool);
    var other = new KeptStatements(pool);
    one.put("a", named("x".repeat(10_000)));
    other.put("a", named("x".repeat(10_000)));
    other.trim();
    assertThat(other.get("a").sql).isSameAs(one.get("a").sql);
    assertThat(other.isIncomplete()).isFalse();

    other.put("b", named("y".repeat(10_000)));
    assertThat(other.get("b")).isNotNull();
    other.trim();
    assertThat(other.named()).containsExactly(other.get("a"));
    assertThat(other.isIncomplete()).isTrue();

    one.put("a", named("z"));
    one.remove("a");
    other.removeNamed();
    assertThat(charged).hasValue(0);
  }
}
