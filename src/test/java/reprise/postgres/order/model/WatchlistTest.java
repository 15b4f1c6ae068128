package reprise.postgres.order.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Cells;

class WatchlistTest {
  private static final List<String> TABLES = List.of("a", "a", "a", "b", "b", "c", "a#line");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsJustThoseThatAComparisonOfAllPairsDoes() {
    var list = new Watchlist<Integer>();
    var watched = new HashMap<Integer, List<Cells>>();
    long matches = 0;
    for (int round = 0; round < 20_000; round++) {
      int watcher = random.nextInt(40);
      if (random.nextInt(3) == 0) {
        list.remove(watcher);
        watched.remove(watcher);
      } else {
        watched.put(watcher, cells(Touch.Mode.READ));
        list.watch(watcher, watched.get(watcher));
      }
      List<Cells> asked = cells(Touch.Mode.AMEND);
      List<Integer> expected =
          watched.entrySet().stream()
              .filter(it -> meet(it.getValue(), asked))
              .map(Map.Entry::getKey)
              .toList();
      assertThat(list.find(asked)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(list.anyMatch(asked, it -> it == watcher)).isEqualTo(expected.contains(watcher));
      matches += expected.size();
    }
    assertThat(matches).isBetween(20_000L, 300_000L);
    watched.keySet().forEach(list::remove);
    assertThat(list.isEmpty()).isTrue();
  }

  @Test
  void manyRowsOfOneTableMeetAReaderOfItOnce() {
    var list = new Watchlist<String>();
    list.watch("reader", List.of(new Cells(Touch.wholeTable(Touch.Mode.READ, "a"), 1)));
    var tested = new ArrayList<String>();
    list.anyMatch(
        IntStream.range(0, 30)
            .mapToObj(i -> new Cells(Touch.row(Touch.Mode.WRITE, "a", i), 1))
            .toList(),
        it -> !tested.add(it));
    assertThat(tested).containsExactly("reader");
  }

  private List<Cells> cells(Touch.Mode mode) {
    return Stream.generate(() -> new Cells(touch(mode), 1 + random.nextInt(7)))
        .limit(random.nextInt(5))
        .toList();
  }

  private Touch touch(Touch.Mode mode) {
    String table = TABLES.get(random.nextInt(TABLES.size()));
    long low = random.nextInt(-15, 15);
    int kind = random.nextInt(100);
    if (kind < 8) {
      return Touch.wholeTable(mode, kind == 0 ? Touch.EVERY_TABLE : table);
    }
    return new Touch(mode, table, low, kind < 30 ? low + random.nextInt(1, 5) : low);
  }

  private static boolean meet(List<Cells> watched, List<Cells> asked) {
    return watched.stream().anyMatch(it -> asked.stream().anyMatch(it::isChangedBy));
  }
}
