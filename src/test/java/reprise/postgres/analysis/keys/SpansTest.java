package reprise.postgres.analysis.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Touch;

class SpansTest {
  @Test
  void neighboursBecomeOneRangeAndLeaveTheirGapsFree() {
    LongStream rows = LongStream.concat(LongStream.range(0, 2000), LongStream.of(5000, 2001));
    assertThat(Spans.cover(writes(rows)))
        .containsExactly(
            new Touch(Touch.Mode.AMEND, "t", 0, 1999),
            Touch.row(Touch.Mode.WRITE, "t", 2001),
            Touch.row(Touch.Mode.WRITE, "t", 5000));
  }

  @Test
  void everyRowStaysCoveredHoweverFarApartTheyLie() {
    var random = new Random(1);
    for (int shift : List.of(0, 30, 48)) {
      List<Touch> rows = writes(random.longs(6000).map(it -> it >> shift));
      List<Touch> covered = Spans.cover(rows);
      assertThat(covered).hasSizeBetween(Spans.FEW, Spans.MOST);
      assertThat(rows).allMatch(row -> covered.stream().anyMatch(row.asRead()::conflictsWith));
    }
  }

  @Test
  void theGradesOfAnOpenRangeMakeUpJustThatRange() {
    var random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      long end =
          ((random.nextLong() >> random.nextInt(64)) << (random.nextInt(3) * 9)) | (round % 2);
      long low = round % 4 < 2 ? end : Long.MIN_VALUE;
      long high = round % 4 < 2 ? Long.MAX_VALUE : end;
      List<Touch> parts =
          Spans.graded(new Touch(Touch.Mode.READ, "t", low, high)).stream()
              .sorted(Comparator.comparingLong(Touch::low))
              .toList();
      long next = low;
      for (Touch part : parts) {
        assertThat(part.low()).isEqualTo(next);
        next = part.high() + 1;
      }
      assertThat(next - 1).isEqualTo(high);
    }
    assertThat(Spans.graded(new Touch(Touch.Mode.READ, "t", 100, Long.MAX_VALUE)))
        .startsWith(
            new Touch(Touch.Mode.READ, "t", 100, 127), new Touch(Touch.Mode.READ, "t", 128, 511));
  }

  private static List<Touch> writes(LongStream rows) {
    return rows.mapToObj(it -> Touch.row(Touch.Mode.WRITE, "t", it)).toList();
  }
}
