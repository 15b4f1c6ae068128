package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full partition's leaves stay near its shares of the heap, however its rows are rewritten. */
class OldVersionsTest {
  private static final int ROW_SHARE = 16 << 20;
  private static final int VERSION_SHARE = ROW_SHARE / 4;
  private static final int COMMIT_BYTES = VERSION_SHARE / 8;

  private final VersionedRows rows = new VersionedRows((_, _) -> true, VERSION_SHARE);
  private long timestamp;

  @ParameterizedTest
  @CsvSource({"2000, 4", "2000, 7", "2000, 24", "100, 4", "100, 7", "20000, 7"})
  void whileBatchesTakeTurns(int rowBytes, int batches) {
    int each = COMMIT_BYTES / rowBytes;
    assertFits(rowBytes, turn -> IntStream.range(0, each).map(row -> turn % batches * each + row));
  }

  @ParameterizedTest
  @CsvSource({"2000, 4", "2000, 24", "100, 4", "100, 16", "20000, 8"})
  void whileRandomRowsChange(int rowBytes, int batches) {
    int each = COMMIT_BYTES / rowBytes;
    var random = new Random(1);
    assertFits(rowBytes, _ -> random.ints(each, 0, batches * each).distinct());
  }

  private void assertFits(int rowBytes, IntFunction<IntStream> keysOfTurn) {
    long fitting = RowSizes.fitting(ROW_SHARE) / RowSizes.of(Long.BYTES, rowBytes);
    commit(IntStream.range(0, (int) fitting), rowBytes);
    for (int turn = 0; turn < 100; turn++) {
      commit(keysOfTurn.apply(turn), rowBytes);
      assertThat(rows.heapBytes() - ROW_SHARE).isLessThan(VERSION_SHARE + VERSION_SHARE / 16);
    }
  }

  private void commit(IntStream keys, int rowBytes) {
    List<WriteSet.Change> changes =
        keys.mapToObj(key -> new WriteSet.Change(Model.key(key), new byte[rowBytes])).toList();
    var writes = new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, changes);
    rows.apply(new LogRecord.Committed(++timestamp, 0, 0, new WriteSet(List.of(writes))));
  }
}
