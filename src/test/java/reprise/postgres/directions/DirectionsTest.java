package reprise.postgres.directions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DirectionsTest {
  @Test
  void readsThoseOfTheFirstRelease() {
    Directions read = Directions.decode(new byte[] {2, 0x21, 0, 0, 0, 0, 0, 0});

    assertThat(read.action).isEqualTo(Directions.Action.LAST_TRY);
    assertThat(read.flags)
        .containsExactly(Directions.Flag.BEGIN_READ_COMMITTED, Directions.Flag.PREPARED);
    assertThat(read.hasColumns()).isFalse();
  }

  @Test
  void keepsAllFlagsBesideEachAction() {
    for (Directions.Action action : Directions.Action.values()) {
      var written = new Directions(action);
      written.flags.addAll(List.of(Directions.Flag.values()));
      written.described.columnNames = -7;

      assertThat(Directions.decode(written.encode())).usingRecursiveComparison().isEqualTo(written);
    }
  }
}
