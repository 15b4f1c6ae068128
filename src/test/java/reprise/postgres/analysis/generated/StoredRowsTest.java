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
    var rows = new StoredRows();
    var expected = new HashMap<Long, List<List<String>>>();
    for (int i = 0; i < 5000; i++) {
      long number = numbers[random.nextInt(numbers.length)];
      List<String> row = List.of("é".repeat(random.nextInt(200)), "" + i);
      rows.add(number, row);
      expected.computeIfAbsent(number, _ -> new ArrayList<>()).add(row);
    }
    for (long number : numbers) {
      assertThat(rows.withNumber(number)).isEqualTo(expected.getOrDefault(number, List.of()));
    }
  }

  @Test
  void mayBeEmpty() {
    assertThat(new StoredRows().withNumber(0)).isEmpty();
  }
}
