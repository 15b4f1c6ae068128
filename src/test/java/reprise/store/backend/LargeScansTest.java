package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Done;
import reprise.pgwire.WireClient;
import reprise.store.backend.Production.Client;

/** More scans of 2 MB at once than a gateway's heap of 32 MiB could hold. */
class LargeScansTest {
  private static final int HEAP_BYTES = 32 << 20;
  private static final int ROWS = 256;
  private static final int ROW_BYTES = 8000;

  private final Production production = new Production(1);
  private final Client small;
  private final List<Client> scanners;
  private final DistantStore store;

  LargeScansTest() {
    production.machine(0).setHeap(HEAP_BYTES);
    production.machine(0).restart();
    production.awaitGateways();
    small = production.client(0);
    small.run("create table big (k int primary key, v text); create table t (k int primary key)");
    for (int k = 0; k < ROWS; k++) {
      small.run("insert into big values (" + k + ", '" + "x".repeat(ROW_BYTES) + "')");
    }
    scanners = Stream.generate(() -> production.client(0)).limit(40).toList();
    store = production.view(0);
    store.rowsScanned = 0;
  }

  @Test
  void fewPagesAreOnTheirWayAtOnce() {
    CompletableFuture<Done> held = store.reads.holdAnswers();
    List<CompletableFuture<WireClient.Reply>> replies = scanAll();
    assertThat(store.rowsScanned * ROW_BYTES).isPositive().isLessThan(HEAP_BYTES / 16);
    held.complete(Done.DONE);
    assertWhole(replies);
  }

  @Test
  void scansWaitForClientsThatDoNotReadAndSmallStatementsGoOn() {
    scanners.forEach(client -> client.wire.wire.pause());
    List<CompletableFuture<WireClient.Reply>> replies = scanAll();
    assertThat(store.rowsScanned * ROW_BYTES).isPositive().isLessThan(HEAP_BYTES / 2);
    small.run("insert into t values (1); update big set v = v || 'y' where k = 1");
    scanners.forEach(client -> client.wire.wire.resume());
    assertWhole(replies);
  }

  @Test
  void aScanThatWouldWaitForEverGetsAnErrorAndLaterOnesWork() {
    scanners.forEach(client -> client.wire.wire.pause());
    List<CompletableFuture<WireClient.Reply>> replies = scanAll();
    assertThat(small.attempt("select * from big").sqlState()).isEqualTo("53200");
    scanners.forEach(client -> client.wire.wire.resume());
    replies.forEach(production.sim::await);
    assertWhole(scanAll());
  }

  private List<CompletableFuture<WireClient.Reply>> scanAll() {
    var replies = scanners.stream().map(it -> it.wire.query("select * from big")).toList();
    production.settle();
    return replies;
  }

  private void assertWhole(List<CompletableFuture<WireClient.Reply>> replies) {
    replies.forEach(
        reply -> assertThat(production.sim.await(reply).tags()).containsExactly("SELECT " + ROWS));
  }
}
