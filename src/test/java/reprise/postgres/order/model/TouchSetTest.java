package reprise.postgres.order.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Touch;

class TouchSetTest {
  private final Random random = new Random(1);

  @Test
  void aUnionOfAnySizeHasASetsTouchesInItsOrder() {
    for (int round = 0; round < 5000; round++) {
      List<List<Touch>> lists =
          Stream.generate(() -> Stream.generate(this::touch).limit(random.nextInt(20)).toList())
              .limit(random.nextInt(5))
              .toList();
      var set = new TouchSet();
      lists.forEach(set::addAll);
      assertThat(TouchSet.union(lists)).isEqualTo(set.toList());
    }
  }

  private Touch touch() {
    Touch.Mode mode = Touch.Mode.values()[random.nextInt(Touch.Mode.values().length)];
    String table = "t" + random.nextInt(3);
    return random.nextInt(5) == 0
        ? Touch.wholeTable(mode, table)
        : Touch.row(mode, table, random.nextInt(4));
  }
}
