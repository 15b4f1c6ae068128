package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

class ConflictsTest {
  @Test
  void aBulkCommitConflictsOnExactlyItsRowsAlsoAfterACheckpoint() {
    var live = new Conflicts();
    live.add(committed(1, writes(IntStream.of(2))));
    live.add(
        committed(
            2,
            writes(
                IntStream.rangeClosed(0, Conflicts.BULK_ROWS)
                    .map(n -> 2 * (Conflicts.BULK_ROWS - n)))));
    live.add(committed(3, writes(IntStream.of(4))));
    var checkpoint = new ByteWriter();
    live.write(checkpoint);
    for (Conflicts conflicts :
        List.of(live, Conflicts.read(new ByteReader(checkpoint.toArray())))) {
      assertThat(conflicts.loses(1, writes(IntStream.of(1, 2)))).isTrue();
      assertThat(conflicts.loses(0, writes(IntStream.of(1, 3)))).isFalse();
      assertThat(conflicts.loses(2, writes(IntStream.of(2)))).isFalse();
      conflicts.forgetUpTo(2);
      assertThat(conflicts.loses(2, writes(IntStream.of(4)))).isTrue();
    }
  }

  private static LogRecord.Committed committed(long timestamp, WriteSet writes) {
    return new LogRecord.Committed(timestamp, timestamp, LogRecord.NO_TICKET, writes);
  }

  private static WriteSet writes(IntStream keys) {
    List<WriteSet.Change> changes =
        keys.mapToObj(key -> new WriteSet.Change(new ByteWriter().int32(key).toArray(), null))
            .toList();
    return new WriteSet(List.of(new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, changes)));
  }
}
