package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VersionedRowsTest {
  private static final int ROWS = 500;
  private static final int ROW_BYTES = 8000;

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
