package reprise.postgres.changes.logical;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Hashes;

class SpillingMapTest {
  private static final int MORE_THAN_THE_HEAP_TAKES = 500_000;

  @Test
  void keepsEachKeysLatestValueAsItMovesToAFile() {
    var map = new SpillingMap();
    for (long i = 0; i < MORE_THAN_THE_HEAP_TAKES; i++) {
      map.put(Hashes.of(i, 0), 0);
      map.put(Hashes.of(i, 0), i);
    }
    assertThat(
            LongStream.range(0, MORE_THAN_THE_HEAP_TAKES)
                .filter(
                    i -> map.get(Hashes.of(i, 0), -1) != i || map.get(Hashes.of(i, 1), -1) != -1))
        .isEmpty();
  }
}
