package reprise.postgres.order.stream;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.postgres.raw.Exchange;

class LongTransactionReaderTest {
  private static final int BLOCK = 20;
  private static final int RECORDS = 2000;

  @Test
  void theHorizonKeepsUpAndNoTransactionComesAfterIt() {
    IntStream.range(0, 200).forEach(seed -> check(new Random(seed), RECORDS));
  }

  @Test
  void itDoesSoTooOnAStreamThatComesInSegments() {
    IntStream.range(0, 200).forEach(seed -> check(new Random(seed), 1 + seed % 7));
  }

  /** The stream grows by that many blocks whenever the reader has to wait. */
  private static void check(Random random, int growth) {
    Map<Exchange, Long> began = new HashMap<>();
    List<Exchange> stream = stream(random, began);
    List<List<Exchange>> blocks = stream.stream().gather(Gatherers.windowFixed(BLOCK)).toList();
    var lookahead = new LongTransactionReader();
    var given = new ArrayList<Exchange>();
    long horizon = 0;
    int known = 0;
    for (int next = 0; next < blocks.size(); next++) {
      List<Exchange> block = blocks.get(next);
      LongTransactionReader.Stretch stretch =
          next < known ? lookahead.rearrange(block, part(blocks, known)) : null;
      while (stretch == null) {
        assertThat(known).isLessThan(blocks.size());
        known = Math.min(blocks.size(), known + growth);
        stretch = lookahead.rearrange(block, part(blocks, known));
      }
      for (Exchange record : stretch.records()) {
        if (record.type == Exchange.Type.STATEMENT) {
          assertThat(began.get(record)).isGreaterThanOrEqualTo(horizon);
          given.add(record);
        }
      }
      horizon = Math.max(horizon, stretch.horizon());
      assertThat(horizon).isGreaterThanOrEqualTo(block.getLast().start - 4 * BLOCK);
    }
    assertThat(given.stream().collect(groupingBy(record -> record.session)))
        .isEqualTo(stream.stream().collect(groupingBy(record -> record.session)));
  }

  private static StreamPart part(List<List<Exchange>> blocks, int known) {
    var source =
        new RecordSource() {
          @Override
          public int size() {
            return known;
          }

          @Override
          public CompletableFuture<List<Exchange>> block(int number) {
            return CompletableFuture.completedFuture(blocks.get(number));
          }

          @Override
          public Stream<Exchange> records(int from) {
            return blocks.subList(from, known).stream().flatMap(List::stream);
          }
        };
    return new StreamPart(
        source, blocks.get(known - 1).getLast().horizon, known == blocks.size(), false, _ -> true);
  }

  /** Sessions with higher numbers act more rarely, and some never end their last transaction. */
  private static List<Exchange> stream(Random random, Map<Exchange, Long> began) {
    var stream = new ArrayList<Exchange>();
    var open = new HashMap<Long, Long>();
    for (long time = 1; time <= RECORDS; time++) {
      var record =
          new Exchange(Exchange.Type.STATEMENT, Long.numberOfTrailingZeros(random.nextLong()));
      record.start = time;
      open.putIfAbsent(record.session, time);
      began.put(record, open.get(record.session));
      record.horizon = open.values().stream().min(Long::compare).orElseThrow();
      if (random.nextInt(3) > 0) {
        record.set(Exchange.Flag.COMMITS, true);
        open.remove(record.session);
      }
      stream.add(record);
    }
    return stream;
  }
}
