package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  private static String fourSeconds(boolean terminal) {
    var out = new ByteArrayOutputStream();
    var clock = new AtomicLong();
    try (var meter = new ProgressMeter(new PrintStream(out, true, UTF_8), terminal, clock::get)) {
      for (long millis = 0; millis <= 4000; millis++) {
        clock.set(millis * 1_000_000);
        meter.update("replay", millis * 10, 1_000_000, "at request 7");
      }
    }
    return out.toString(UTF_8);
  }

  @Test
  void aPipeGetsAFewPlainLines() {
    assertThat(fourSeconds(false))
        .isEqualTo(
            """
            replay: 20,000 of 1,000,000 (2%), 10,000/s, 0:01:38 left; at request 7
            replay: 40,000 of 1,000,000 (4%), 10,000/s, 0:01:36 left; at request 7
            """);
  }

  @Test
  void aTerminalGetsOneLineThatIsErasedAtTheEnd() {
    assertThat(fourSeconds(true))
        .doesNotContain("\n")
        .contains("0:01:36 left")
        .endsWith("\r\033[K");
  }
}
