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
import reprise.replay.NextAttempt;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.store.backend.Production.Client;
import reprise.store.backend.replay.TestStore;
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
    return sim.await(database.slicer().cuts(capture, List.of(positions), Progress.NONE));
  }

  private void restore(Manifest capture, Cut cut, List<Cut> known) {
    sim.await(database.slicer().startingAt(cut, known).restore(capture, Progress.NONE));
  }

  /** A block this small is stored without compression. */
  private void alterChanges(Manifest capture, String from, String to) {
    vault.alter(
        capture.folder(),
        changesKey(capture),
        bytes -> new String(bytes, ISO_8859_1).replace(from, to).getBytes(ISO_8859_1));
  }

  /** Puts another statement's rows, with their own hash, in the place of the only commit's. */
  private void forgeChanges(Manifest capture, String statement) {
    production.start("other");
    production.client(0).run(statement);
    byte[] forged = changes(production.stop("other"));
    // The commit's number comes after the version and the two sizes.
    forged[3] = changes(capture)[3];
    vault.alter(capture.folder(), changesKey(capture), _ -> forged);
  }

  private String changesKey(Manifest capture) {
    return sim.await(production.captures.changes(capture)).orElseThrow().getFirst().key();
  }

  private byte[] changes(Manifest capture) {
    return sim.await(production.captures.readBlock(capture.folder(), changesKey(capture))).clone();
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

  /** The final digests cannot show it, and a slice that started from it would mismatch. */
  @Test
  void anotherValueFailsItsWriteSetHashEvenIfItIsOverwritten() {
    Manifest capture = capture("update t set v = 'VALUE'", "update t set v = 'last'");
    alterChanges(capture, "VALUE", "WRONG");
    assertInconclusive(() -> cuts(capture, 3L), "write-set hash");
  }

  @Test
  void aChangeWithAMatchingHashStillFailsTheFinalDigests() {
    Manifest capture = capture("update t set v = 'VALUE'");
    forgeChanges(capture, "update t set v = 'WRONG'");
    assertInconclusive(() -> cuts(capture, 1L), "rows of t are not those that production had");
  }

  @Test
  void aRestoreThatMissesItsCutIsNoticed() {
    Manifest capture = capture("update t set v = 'VALUE'");
    Cut end = cuts(capture, 3L).getFirst();
    forgeChanges(capture, "update t set v = 'WRONG'");
    assertInconclusive(() -> restore(capture, end, List.of()), "before request 3: it differs in t");
  }

  @Test
  void aSchemaChangeAfterTheRestoreIsNoticed() {
    Manifest capture = capture("update t set v = 'b'");
    var atEnd = database.slicer().startingAt(cuts(capture, 3L).getFirst(), List.of());
    sim.await(atEnd.restore(capture, Progress.NONE));
    production.run(store, "create table other (k int)");
    assertInconclusive(
        () -> sim.await(atEnd.beginAttempt(capture, NextAttempt.firstOf("run"))), Cut.SCHEMA);
  }

  @Test
  void onlyAStoreThatHoldsAnEarlierCutDoesWithoutTheBase() {
    Manifest capture =
        capture("update t set v = 'b'", "truncate t", "insert into t values ('new', 'c')");
    List<Cut> cuts = cuts(capture, 3L, 7L);
    restore(capture, cuts.getFirst(), cuts);
    String attempt =
        sim.await(
            database
                .slicer()
                .startingAt(cuts.getFirst(), cuts)
                .beginAttempt(capture, NextAttempt.firstOf("run")));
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
