package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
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

  @Test
  void conflictsStayExactWhileRowsAreForgottenAndCheckpointed() {
    var random = new SplittableRandom(1);
    var conflicts = new Conflicts();
    var lastWrites = new HashMap<Integer, Long>();
    long forgotten = 0;
    for (long now = 1; now <= 200_000; now++) {
      int key = random.nextInt(random.nextBoolean() ? 300 : 50_000);
      long snapshot = random.nextLong(forgotten, now);
      assertThat(conflicts.loses(snapshot, writes(IntStream.of(key))))
          .isEqualTo(lastWrites.getOrDefault(key, 0L) > snapshot);
      conflicts.add(committed(now, writes(IntStream.of(key))));
      lastWrites.put(key, now);
      if (now % 9_000 == 0) {
        forgotten = random.nextInt(4) == 0 ? now : snapshot;
        conflicts.forgetUpTo(forgotten);
      } else if (now % 31_000 == 0) {
        var checkpoint = new ByteWriter();
        conflicts.write(checkpoint);
        conflicts = Conflicts.read(new ByteReader(checkpoint.toArray()));
      }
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
