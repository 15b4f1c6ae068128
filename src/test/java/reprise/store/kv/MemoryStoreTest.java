package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.store.kv.Model.key;
import static reprise.store.kv.Model.put;
import static reprise.store.kv.Model.show;
import static reprise.store.kv.Model.text;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;
import reprise.model.TableDigests;

class MemoryStoreTest {
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 5000})
  void agreesWithTheModelWhileVersionsAreCollected(int keys) {
    var random = new SplittableRandom(keys);
    var model = new Model();
    var open = new ArrayList<StoreSnapshot>();
    long latest = 1;
    for (int step = 0; step < 30_000; step++) {
      while (open.size() < 8) {
        open.add(store.snapshot().join());
      }
      StoreSnapshot snapshot = open.remove(random.nextInt(300) == 0 ? 0 : random.nextInt(1, 8));
      long at = snapshot.timestamp();
      String table = Model.randomTable(random);
      byte[] from = Model.randomKey(random, keys);
      byte[] to = random.nextBoolean() ? null : Model.randomKey(random, keys);
      assertThat(store.get(snapshot, table, List.of(from)).join().getFirst())
          .isEqualTo(model.get(at, table, from));
      if (step % 10 == 0) {
        assertThat(show(store.scan(snapshot, table, from, to, 80).join()))
            .isEqualTo(show(model.scan(at, table, from, to, 80)));
      }
      if (step % 50 == 0) {
        assertThat(store.digests(snapshot).join().tables().get(table))
            .isEqualTo(digestOf(table, model.scan(at, table, new byte[0], null, keys * 100)));
      }
      WriteSet writes = Model.randomWrites(random, keys, 4000);
      CommitResult result = store.commit(snapshot, writes).join();
      assertThat(result.committed()).isEqualTo(!model.conflicts(at, latest, writes));
      if (result.committed()) {
        model.commit(++latest, writes);
      }
      assertThat(result.timestamp()).isEqualTo(latest);
      store.release(snapshot);
    }
  }

  /** A new store has no digest to remember. */
  private static TableDigests.Digest digestOf(String table, List<Row> rows) {
    var fresh = new MemoryStore();
    fresh.load(RowPack.of(table, rows), RestoreTry.first(0)).join();
    return fresh.digests(fresh.snapshot().join()).join().tables().get(table);
  }

  @Test
  void aReleasedSnapshotFailsOnceItsVersionsAreGone() {
    StoreSnapshot old = store.snapshot().join();
    store.release(old);
    churn();
    assertFails(store.get(old, "t", List.of(key(1))), Failure.Kind.FAILED, "too old");
    assertFails(store.commit(old, put("t", 2, "x")), Failure.Kind.FAILED, "too old");
  }

  @Test
  void aWindowKeepsItsBaseAndEndUntilUnpinned() {
    commit(put("t", 1, "base"));
    StoreSnapshot base = store.openWindow("w").join();
    assertThat(store.openWindow("w").join()).isEqualTo(base);
    assertFails(store.openWindow("other"), Failure.Kind.REFUSED, "another capture");
    assertFails(store.reset(now()), Failure.Kind.REFUSED, "recording");
    churn();
    assertThat(read(base, 1)).isEqualTo(text("base"));
    store.unpin("w").join();
    assertThat(commit(put("t", 1, "end")).window()).isEqualTo(base.window());
    StoreSnapshot end = store.closeWindow("w").join().end();
    assertThat(commit(put("t", 1, "later")).window()).isNull();
    churn();
    assertThat(read(end, 1)).isEqualTo(text("end"));
    assertFails(store.digests(base), Failure.Kind.FAILED, "too old");
    assertThat(store.closeWindow("w").join().end()).isEqualTo(end);
    assertFails(store.openWindow("w"), Failure.Kind.REFUSED, "already stopped");
  }

  @Test
  void aTicketKeepsItsFirstAnswerUntilForgotten() {
    commit(put("t", 1, "first"));
    long first = store.beginAttempt("run", true, "").join();
    StoreSnapshot snapshot = store.snapshot(new Ticket(first, 1)).join();
    CommitResult won = store.commit(snapshot, put("t", 1, "won"), new Ticket(first, 2)).join();
    store.release(snapshot);
    churn();
    long second = store.beginAttempt("run", false, "").join();
    assertFails(store.snapshot(new Ticket(first, 3)), Failure.Kind.REFUSED, "is over");
    assertThat(store.snapshot(new Ticket(second, 1)).join()).isEqualTo(snapshot);
    assertThat(read(snapshot, 1)).isEqualTo(text("first"));
    assertThat(store.commit(snapshot, put("t", 1, "won"), new Ticket(second, 2)).join())
        .isEqualTo(won);
    store.forgetBelow(second, 2).join();
    assertFails(store.snapshot(new Ticket(second, 1)), Failure.Kind.REFUSED, "forget");
    assertThat(store.endRun("run", second).join()).as("commits without a ticket").isEqualTo(3000);
    store.reset(now()).join();
    assertFails(store.beginAttempt("run", false, ""), Failure.Kind.REFUSED, "restored");
  }

  @Test
  void aRunCannotGoOnOrEndInAStoreThatIsBehindIt() {
    long last = store.beginAttempt("run", true, "").join();
    StoreSnapshot snapshot = store.snapshot(new Ticket(last, 1)).join();
    long now = store.commit(snapshot, put("t", 1, "won"), new Ticket(last, 2)).join().timestamp();
    assertThat(store.forgetBelow(last, 0).join()).isEqualTo(now);
    assertFails(store.beginAttempt("run", false, "", now + 1), Failure.Kind.REFUSED, "restored");
    assertFails(store.endRun("run", last + 1), Failure.Kind.REFUSED, "restored");
    assertThat(store.beginAttempt("run", false, "", now).join()).isEqualTo(last + 1);
  }

  @Test
  void onlyTheLatestAttemptEndsAPlantedFault() {
    long first = store.beginAttempt("run", true, "phantom").join();
    long second = store.beginAttempt("run", false, "phantom").join();
    store.endRun("run", first).join();
    assertThat(store.snapshot(new Ticket(second, 1)).join().fault()).isNotNull();
    store.endRun("run", second).join();
    assertThat(store.snapshot(new Ticket(second, 2)).join().fault()).isNull();
  }

  @Test
  void aLateLoadCannotWriteUnderARun() {
    store.beginAttempt("run", true, "").join();
    List<Row> late = List.of(new Row(key(1), text("base")));
    assertFails(
        store.load(RowPack.of("t", late), RestoreTry.first(0)), Failure.Kind.FAILED, "has begun");
    assertThat(store.digests(store.snapshot().join()).join().tables()).doesNotContainKey("t");
  }

  @Test
  void onlyTheLatestTryAtARestoreChangesTheStore() {
    RestoreTry first = now();
    RestoreTry second = first.next();
    RowPack rows = RowPack.of("t", List.of(new Row(key(1), text("base"))));
    store.reset(second).join();
    store.load(rows, second).join();
    assertFails(store.reset(first), Failure.Kind.FAILED, "another restore");
    assertFails(store.load(rows, first), Failure.Kind.FAILED, "another restore");
    store.reset(second).join();
    assertThat(store.digests(store.snapshot().join()).join().tables()).containsKey("t");
    store.reset(now()).join();
    assertFails(store.load(rows, second.next()), Failure.Kind.FAILED, "another restore");
    assertThat(store.digests(store.snapshot().join()).join().tables()).isEmpty();
  }

  private RestoreTry now() {
    StoreSnapshot latest = store.snapshot().join();
    store.release(latest);
    return RestoreTry.first(latest.timestamp());
  }

  @Test
  void theSchemaTimestampFollowsTheCatalogAndIsNeverUsedAgain() {
    long created = commit(put(Storage.CATALOG, 1, "table")).timestamp();
    churn();
    assertThat(store.snapshot().join().schemaTimestamp()).isEqualTo(created);
    store.reset(now()).join();
    assertThat(store.snapshot().join().schemaTimestamp()).isGreaterThan(created);
  }

  @Test
  void digestsDependOnTheRowsAlone() {
    commit(put("t", 1, "one"));
    commit(put("t", 2, "two"));
    commit(put("gone", 1, "x"));
    commit(put("gone", 1, null));
    var loaded = new MemoryStore();
    loaded
        .load(
            RowPack.of("t", List.of(new Row(key(2), text("two")), new Row(key(1), text("one")))),
            RestoreTry.first(0))
        .join();
    var digests = loaded.digests(loaded.snapshot().join()).join();
    assertThat(store.digests(store.snapshot().join()).join()).isEqualTo(digests);
    commit(put("t", 2, "Two"));
    assertThat(store.digests(store.snapshot().join()).join().differences(digests))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale-read", "lost-write", "phantom"})
  void aPlantedFaultStrikesSoonAndSeldom(String fault) {
    long[] counts = new long[50];
    store
        .load(
            RowPack.of(
                "t", LongStream.range(0, 50).mapToObj(i -> new Row(key(i), key(0))).toList()),
            RestoreTry.first(0))
        .join();
    long attempt = store.beginAttempt("run", true, fault).join();
    int wrong = 0;
    for (int i = 0; i < 1000; i++) {
      StoreSnapshot snapshot = store.snapshot(new Ticket(attempt, 2L * i)).join();
      int row = i % counts.length;
      byte[] value =
          new FaultInjector(store).get(snapshot, "t", List.of(key(row))).join().getFirst();
      wrong += show(value).equals(show(key(counts[row]))) ? 0 : 1;
      var change = new WriteSet.Change(key(row), key(++counts[row]));
      var writes = new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, List.of(change));
      store.commit(snapshot, new WriteSet(List.of(writes)), new Ticket(attempt, 2L * i + 1)).join();
    }
    assertThat(wrong).isBetween(3, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale", "slow:orders", "slow:orders:0", "slow::20", "slow:t:many"})
  void anUnknownFaultListsTheKnownOnes(String fault) {
    assertFails(
        store.beginAttempt("run", true, fault),
        Failure.Kind.BAD_INPUT,
        "stale-read, lost-write, phantom or slow:TABLE:PERCENT");
  }

  private CommitResult commit(WriteSet writes) {
    StoreSnapshot snapshot = store.snapshot().join();
    CommitResult result = store.commit(snapshot, writes).join();
    store.release(snapshot);
    return result;
  }

  private void churn() {
    for (int i = 0; i < 3000; i++) {
      commit(put("t", 1, "churn " + i));
    }
  }

  private byte[] read(StoreSnapshot snapshot, long key) {
    return store.get(snapshot, "t", List.of(key(key))).join().getFirst();
  }

  private static void assertFails(CompletableFuture<?> call, Failure.Kind kind, String message) {
    assertThat(call.exceptionNow()).hasMessageContaining(message);
    assertThat(Failure.is(kind, call.exceptionNow())).isTrue();
  }
}
