package reprise.postgres.analysis.generated;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredRowsTest {
  @Test
  void findsEachNumbersRowsInTheirOrder() {
    var random = new Random(1);
    long[] numbers = random.longs(3000).toArray();
    var builder = new StoredRows.Builder();
    var expected = new HashMap<Long, List<List<String>>>();
    for (int i = 0; i < 5000; i++) {
      long number = numbers[random.nextInt(numbers.length)];
      List<String> row = List.of("é".repeat(random.nextInt(200)), "" + i);
      builder.add(number, row);
      expected.computeIfAbsent(number, _ -> new ArrayList<>()).add(row);
    }
    StoredRows rows = builder.build();
    for (long number : numbers) {
      assertThat(rows.withNumber(number)).isEqualTo(expected.getOrDefault(number, List.of()));
    }
  }

  @Test
  void mayBeEmpty() {
    assertThat(new StoredRows.Builder().build().withNumber(0)).isEmpty();
  }
}
