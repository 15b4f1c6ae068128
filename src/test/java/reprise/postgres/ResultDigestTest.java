package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.pgwire.Frame;
import reprise.postgres.result.ResultDigest;

class ResultDigestTest {
  @Test
  void aBinaryCopyMatchesItsDigestFromTheFirstRelease() {
    Outcome withHeader = copy(false, 1).outcome(0);
    assertThat(copy(true, 1).outcomeBeside(withHeader, 0).sameResultAs(withHeader)).isTrue();
    assertThat(copy(true, 2).outcomeBeside(withHeader, 0).sameResultAs(withHeader)).isFalse();
  }

  private static ResultDigest copy(boolean binary, int value) {
    var digest = new ResultDigest(List.of(), false);
    for (ByteWriter message :
        List.of(
            new ByteWriter().int8('H').int32(7).bool(binary).int16(0),
            new ByteWriter().int8('d').int32(27).raw(new byte[19]).int32(value))) {
      digest.add(new Frame(message.array(), 0, message.size()));
    }
    return digest;
  }
}
