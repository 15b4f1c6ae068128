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
      map.put(Hashes.of(i, 0), 0, 0);
      map.put(Hashes.of(i, 0), 0, i);
    }
    assertThat(
            LongStream.range(0, MORE_THAN_THE_HEAP_TAKES)
                .filter(
                    i ->
                        map.get(Hashes.of(i, 0), 0, -1) != i
                            || map.get(Hashes.of(i, 1), 0, -1) != -1))
        .isEmpty();
  }

  @Test
  void tellsApartKeysWhoseHashesCollide() {
    var map = new SpillingMap();
    LongStream.range(0, 1000).forEach(i -> map.put(i % 2, i, -i));
    assertThat(LongStream.range(0, 1000).filter(i -> map.get(i % 2, i, 1) != -i)).isEmpty();
  }
}
