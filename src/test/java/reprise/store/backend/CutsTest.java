package reprise.store.backend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.store.backend.Production.Client;
import reprise.store.kv.MemoryStore;
import reprise.vault.MemoryVault;

/** What keeps a wrong state at a cut from being used. Random histories check the right ones. */
class CutsTest {
  private final Production production = new Production(3);
  private final Simulation sim = production.sim;
  private final MemoryVault vault = (MemoryVault) production.vault;
  private final MemoryStore store = new MemoryStore("test");
  private final TestStore database = new TestStore(production.env, store, production.captures);

  CutsTest() {
    production
        .client(0)
        .run("create table t (k text primary key, v text); insert into t values ('KEY', 'a')");
  }

  /** Each statement is a write and a commit, so the cut before the nth is at 2n - 1. */
  private Manifest capture(String... statements) {
    production.start("it");
    Client client = production.client(0);
    List.of(statements).forEach(client::run);
    return production.stop("it");
  }

  private List<Cut> cuts(Manifest capture, Long... positions) {
    return sim.await(database.cuts(capture, List.of(positions), Progress.NONE));
  }

  private void restore(Manifest capture, Cut cut, List<Cut> known) {
    sim.await(database.startingAt(cut, known).restore(capture, Progress.NONE));
  }

  /** A block this small is stored without compression. */
  private void alterChanges(Manifest capture, String from, String to) {
    String key = sim.await(production.captures.changes(capture)).orElseThrow().getFirst().key();
    vault.alter(
        capture.folder(),
        key,
        bytes -> new String(bytes, ISO_8859_1).replace(from, to).getBytes(ISO_8859_1));
  }

  private void assertInconclusive(Runnable work, String message) {
    assertThatThrownBy(work::run)
        .matches(error -> Failure.is(Failure.Kind.FAILED, error))
        .hasMessageContaining(message);
  }

  @Test
  void anotherKeyFailsItsWriteSetHash() {
    Manifest capture = capture("update t set v = 'VALUE'");
    alterChanges(capture, "KEY", "YEK");
    assertInconclusive(() -> cuts(capture, 1L), "write-set hash");
  }

  @Test
  void anotherValueFailsTheFinalDigests() {
    Manifest capture = capture("update t set v = 'VALUE'");
    alterChanges(capture, "VALUE", "WRONG");
    assertInconclusive(() -> cuts(capture, 1L), "rows of t are not those that production had");
  }

  @Test
  void aRestoreThatMissesItsCutIsNoticed() {
    Manifest capture = capture("update t set v = 'VALUE'");
    Cut end = cuts(capture, 3L).getFirst();
    alterChanges(capture, "VALUE", "WRONG");
    assertInconclusive(() -> restore(capture, end, List.of()), "before request 3: it differs in t");
  }

  @Test
  void aSchemaChangeAfterTheRestoreIsNoticed() {
    Manifest capture = capture("update t set v = 'b'");
    var atEnd = database.startingAt(cuts(capture, 3L).getFirst(), List.of());
    sim.await(atEnd.restore(capture, Progress.NONE));
    production.run(store, "create table other (k int)");
    assertInconclusive(() -> sim.await(atEnd.beginAttempt(capture, "run", true, "")), Cut.SCHEMA);
  }

  @Test
  void onlyAStoreThatHoldsAnEarlierCutDoesWithoutTheBase() {
    Manifest capture =
        capture("update t set v = 'b'", "truncate t", "insert into t values ('new', 'c')");
    List<Cut> cuts = cuts(capture, 3L, 7L);
    restore(capture, cuts.getFirst(), cuts);
    String attempt =
        sim.await(
            database.startingAt(cuts.getFirst(), cuts).beginAttempt(capture, "run", true, ""));
    vault.damage(capture.folder(), Captures.baseKey(0));
    restore(capture, cuts.getLast(), cuts);
    assertThat(sim.await(database.digests())).isEqualTo(cuts.getLast().digests());
    assertThatThrownBy(() -> sim.await(database.forgetBelow(attempt, 1)))
        .hasMessageContaining("is over");

    restore(capture, cuts.getLast(), List.of());
    production.run(store, "update t set v = 'foreign'");
    assertThatThrownBy(() -> restore(capture, cuts.getLast(), cuts))
        .hasMessageContaining("no good copy");
  }

  @Test
  void aCommitThatOutgrowsTheBufferCostsTheCutsAndNoRequest() {
    production.machine(0).setHeap(1 << 20);
    production.machine(0).restart();
    production.awaitGateways();
    Manifest capture = capture("update t set v = '" + "x".repeat(100_000) + "'");
    production.replays(capture).assertConsistent(1);
    assertThatThrownBy(() -> cuts(capture, 1L))
        .matches(error -> Failure.is(Failure.Kind.REFUSED, error))
        .hasMessageContaining("no row changes");
  }
}
