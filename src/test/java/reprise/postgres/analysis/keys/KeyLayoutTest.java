package reprise.postgres.analysis.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.ValueType;

class KeyLayoutTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aRangeHoldsEveryKeyBetweenItsBounds() {
    for (int round = 0; round < 200_000; round++) {
      int size = random.nextInt(1, 7);
      long[] key = LongStream.generate(this::nearAnEdge).limit(size).toArray();
      int column = random.nextInt(size);
      long low = Math.min(key[column], key[column] - distance());
      long high = Math.max(key[column], key[column] + distance());
      Touch range =
          layout(size)
              .range(
                  "t",
                  (_, i) -> OptionalLong.of(i < column ? key[i] : low),
                  (_, i) ->
                      i > column
                          ? OptionalLong.empty()
                          : OptionalLong.of(i < column ? key[i] : high));
      assertThat(place(key)).isBetween(range.low(), range.high());
    }
  }

  /** As IDs that hold a time in their high bits do. */
  @Test
  void keysThatDifferOnlyInBitsThatDoNotFitLieApart() {
    assertThat(LongStream.range(0, 1000).map(i -> place(1, 2, i << 22)).distinct().count())
        .isGreaterThan(990);
  }

  private long nearAnEdge() {
    return (random.nextLong(-2, 3) << random.nextInt(64)) + random.nextLong(-3, 4);
  }

  private long distance() {
    return random.nextBoolean() ? random.nextLong(4) : random.nextLong() >>> random.nextInt(1, 64);
  }

  private static long place(long... key) {
    Touch row = layout(key.length).prefix("t", (_, i) -> OptionalLong.of(key[i]));
    assertThat(row.isRow()).isTrue();
    return row.low();
  }

  private static KeyLayout layout(int size) {
    return new KeyLayout(
        Collections.nCopies(
            size,
            new Catalog.Column(
                "c", 1, ValueType.BIGINT, true, "", false, false, false, null, false)));
  }
}
