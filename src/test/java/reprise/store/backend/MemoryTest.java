package reprise.store.backend;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reprise.model.Failure;
import reprise.store.backend.Production.Client;

/** A gateway with 1 MiB for changes and sorts, and a table of 2 MB. */
class MemoryTest {
  private final Production production = new Production(1, 10, 1 << 20);
  private final Client a = production.client(0);
  private final Client b = production.client(0);

  MemoryTest() {
    a.run("create table t (k int primary key, n int, v text)");
    for (int k = 0; k < 200; k++) {
      a.run("insert into t values (" + k + ", 0, '" + "x".repeat(10_000) + "')");
    }
    production.start("it");
  }

  @Test
  void whatDoesNotFitIsInterruptedAndGivesItsMemoryBack() {
    assertThat(a.attempt("select * from t order by n").sqlState()).isEqualTo("53200");
    assertThat(a.attempt("begin; update t set n = 1").sqlState()).isEqualTo("53200");
    for (int round = 0; round < 3; round++) {
      b.run("update t set n = n + 1 where k < 15");
    }
    a.run("commit");
    a.run("begin");
    for (int round = 0; round < 3; round++) {
      assertThat(a.run("select n from t order by n desc limit 20")).hasSize(20);
    }
    HostileReplays replays = production.finish("it");
    assertThat(replays.outline()).startsWith("[READ!] [WRITE! [WRITE COMMIT]");
    replays.assertConsistent(2);
  }

  @Test
  void aHeapThatIsReallyFullIsNoResultEither() {
    production.view(0).reads.answers = failedFuture(new OutOfMemoryError());
    assertThat(a.attempt("select n from t where k = 1").sqlState()).isEqualTo("53200");
    assertThat(production.finish("it").outline()).isEqualTo("[READ!]");
  }

  @Test
  void sessionsShareTheLimitAndASmallTransactionAlwaysRuns() {
    a.run("create table small (k int primary key)");
    a.run("begin; update t set n = 1 where k < 20");
    assertThat(b.attempt("update t set n = 1 where k >= 190").sqlState()).isEqualTo("53200");
    b.run("insert into small values (1)");
    a.drop();
    b.run("update t set n = 1 where k >= 190");
  }

  @Test
  void aTestGatewayThatIsTooSmallFailsTheAttemptAndReportsNoMismatch() {
    a.run("update t set n = 1 where k < 15");
    HostileReplays replays = production.finish("it");
    replays.memoryBytes = 100_000;
    assertThatThrownBy(() -> replays.replay(0, "", _ -> {}))
        .matches(error -> Failure.is(Failure.Kind.FAILED, error))
        .hasMessageContaining("heap_mib");
  }
}
