package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import reprise.store.kv.WriteSet.Change;
import reprise.store.kv.WriteSet.Scope;
import reprise.store.kv.WriteSet.TableWrites;

class VersionedRowsTest {
  private static final int ROWS = 500;
  private static final int ROW_BYTES = 8000;

  private long timestamp;

  @Test
  void leavesThatAPurgeJoinsKeepEveryRowAndVersion() {
    var rows = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
    var model = new TreeMap<Integer, byte[]>();
    var random = new Random(1);
    for (int round = 0; round < 40; round++) {
      long before = timestamp;
      List<String> seenBefore = show(model);
      rows.apply(new LogRecord.Horizon(before, new Retention(before, false)));
      for (int step = 0; step < 3000; step++) {
        int key = random.nextInt(2000);
        byte[] value = random.nextInt(10) < (round % 4 == 0 ? 1 : 9) ? null : Model.key(step);
        model.compute(key, (_, _) -> value);
        commit(rows, "t", key, value);
        if (step % 500 == 0) {
          rows.apply(new LogRecord.Horizon(before, new Retention(before, false)));
        }
      }
      assertThat(scan(rows, before)).isEqualTo(seenBefore);
      assertThat(scan(rows, timestamp)).isEqualTo(show(model));
    }
  }

  @Test
  void aTableThatIsForgottenInTheMiddleOfItsImageStaysDropped() {
    var rows = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
    for (int key = 0; key < 100; key++) {
      commit(rows, "t", key, new byte[100]);
    }
    commit(
        rows,
        new TableWrites("t", Scope.CLEAR, List.of()),
        new TableWrites(Storage.CATALOG, Scope.ROWS, List.of(new Change(Model.text("t"), null))));
    var first = rows.image(timestamp, VersionedRows.Cursor.START, 1000);
    rows.apply(new LogRecord.Horizon(timestamp, new Retention(timestamp, false)));
    assertThat(rows.image(timestamp, first.next(), 1000).found().pages()).isEmpty();

    var restored = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
    first.found().pages().forEach(restored::restore);
    assertThat(scan(restored, timestamp)).isEmpty();
  }

  private void commit(VersionedRows rows, String table, int key, byte[] value) {
    commit(rows, new TableWrites(table, Scope.ROWS, List.of(new Change(Model.key(key), value))));
  }

  private void commit(VersionedRows rows, TableWrites... writes) {
    rows.apply(
        new LogRecord.Committed(
            ++timestamp, 0, LogRecord.NO_TICKET, new WriteSet(List.of(writes))));
  }

  private static List<String> scan(VersionedRows rows, long at) {
    return Model.show(rows.scan(at, "t", new byte[0], null, 10_000, Long.MAX_VALUE).rows());
  }

  private static List<String> show(Map<Integer, byte[]> model) {
    return Model.show(
        model.entrySet().stream()
            .map(it -> new Row(Model.key(it.getKey()), it.getValue()))
            .toList());
  }

  @Test
  void largeRowsThatAreNoLongerWrittenKeepNoOldVersions() {
    var rows = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
    var random = new Random(1);
    for (int at = 1; at <= 10 * ROWS; at++) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(random.nextInt(ROWS)).array();
      var change = new WriteSet.Change(key, new byte[ROW_BYTES]);
      var writes = new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, List.of(change));
      rows.apply(
          new LogRecord.Committed(at, at, LogRecord.NO_TICKET, new WriteSet(List.of(writes))));
      if (at % (2 * ROWS) == 0) {
        rows.apply(new LogRecord.Horizon(at, new Retention(at, false)));
      }
    }
    assertThat(rows.bytes()).isLessThan(ROWS * ROW_BYTES * 11L / 10);
  }
}
