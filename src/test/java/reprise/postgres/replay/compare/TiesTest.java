package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.pgwire.Frame;
import reprise.postgres.result.ResultDigest;

class TiesTest {
  private static final int ROWS = 70_000;

  /** One row and the next swap their places, and one row and the next tie. */
  @ParameterizedTest
  @CsvSource({
    "5, 5, match",
    "5, 6, mismatch",
    "5, 69000, mismatch",
    "69000, 5, mismatch",
    "69000, 69000, undecided",
    "65535, 65535, undecided"
  })
  void onlyTiesExcuseAnotherOrder(int swapped, int tied, String expected) {
    ResultDigest production = result(-2);
    ResultDigest replay = result(swapped);
    var ties = new Ties(production.rowOrder(), replay.rowOrder(), replay.outcome(0));
    for (int run = 0; run < ROWS - 1; run++) {
      ties.reply(row(run == tied ? 2 : 1));
    }
    Outcome verdict = ties.verdict();
    boolean same = verdict.sameResultAs(production.outcome(0));
    assertThat(verdict.isUndecided() ? "undecided" : same ? "match" : "mismatch")
        .isEqualTo(expected);
  }

  private static ResultDigest result(int swapped) {
    var digest = new ResultDigest(List.of(), true);
    for (int i = 0; i < ROWS; i++) {
      digest.add(row(i == swapped ? i + 1 : i == swapped + 1 ? swapped : i));
    }
    return digest;
  }

  private static Frame row(int value) {
    byte[] text = Integer.toString(value).getBytes(US_ASCII);
    var out =
        new ByteWriter().int8('D').int32(10 + text.length).int16(1).int32(text.length).raw(text);
    return new Frame(out.array(), 0, out.size());
  }
}
