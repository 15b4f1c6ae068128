package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CopiedTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1\tnow\n",
        "1,\"Today\",2\n",
        "1|tomorrow 10:00 UTC",
        "[now,)\n",
        "{ yesterday }"
      })
  void findsAFieldHoweverTheDataIsSplit(String data) {
    assertThat(isFoundIn(data)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\tbuy now\n", "snow\tnow.txt\n", "today is fine", "PGCOPY\n\0now\0"})
  void passesOverOtherText(String data) {
    assertThat(isFoundIn(data)).isFalse();
  }

  private static boolean isFoundIn(String data) {
    var times = new CopiedTimes();
    byte[] bytes = data.getBytes(UTF_8);
    for (int i = 0; i < bytes.length; i++) {
      times.add(bytes, i, 1);
    }
    return times.found();
  }
}
