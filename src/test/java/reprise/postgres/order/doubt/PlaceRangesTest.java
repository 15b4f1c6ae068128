package reprise.postgres.order.doubt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaceRangesTest {
  @ParameterizedTest
  @CsvSource({"1500, true", "50000, false"})
  void itCoversEveryPlaceAndNoOtherWhileItHasRoom(int places, boolean exact) {
    var ranges = new PlaceRanges();
    var added = new BitSet();
    new Random(1)
        .ints(places / 2, 1, places)
        .forEach(
            place -> {
              ranges.add(place);
              added.set(place);
            });
    var covered = new BitSet();
    ranges.ranges().forEach(it -> covered.set((int) it.first(), (int) it.last() + 1));

    assertThat(ranges.ranges()).hasSizeLessThanOrEqualTo(PlaceRanges.MAX_RANGES);
    assertThat(covered.equals(added)).isEqualTo(exact);
    added.andNot(covered);
    assertThat(added.cardinality()).isZero();
  }
}
