package reprise.postgres.changes.logical;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VersionsTest {
  @Test
  void keysOfSeveralSmallNumbersHaveHashesOfTheirOwn() {
    long hashes =
        IntStream.range(0, 100_000)
            .mapToObj(
                i -> Map.of("depot", "" + i % 50, "shelf", "" + i / 50 % 20, "box", "" + i / 1000))
            .mapToInt(key -> new Versions.Row("public.stock", key).hashCode())
            .distinct()
            .count();
    assertThat(hashes).isGreaterThan(99_000);
  }
}
