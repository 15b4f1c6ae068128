package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.harness.Ran;

/**
 * Runs a share of the application scripts. Five classes share them, so that they run side by side.
 * {@code -Dscripts=PATTERN} runs only those whose names begin so.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ScriptRuns {
  private static final int SHARES = 5;

  Rig rig;

  /** Which share of the scripts, from 0. */
  abstract int share();

  @BeforeAll
  void start() {
    rig = new Rig(share() != 0);
  }

  @AfterAll
  void stop() {
    rig.close();
  }

  List<Path> scripts() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/reprise/postgres/scripts"))) {
      String only = System.getProperty("scripts", "");
      List<Path> all =
          files
              .filter(file -> file.getFileName().toString().matches("(" + only + ").*"))
              .sorted()
              .toList();
      return all.stream().filter(file -> all.indexOf(file) % SHARES == share()).toList();
    }
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("scripts")
  void getsItsVerdict(Path file) throws Exception {
    var script = new Script(Files.readString(file));
    Ran replay = script.captureAndReplay(rig);
    assertThat(script.errors.keySet()).as("" + script.errors).isSubsetOf(script.allowedErrors());
    assertThat(replay.out()).as(file + replay.err()).contains("verdict");
    assertThat(replay.json().get("verdict").asString())
        .as(() -> file + replay.out() + rig.mismatches(replay))
        .matches(script.verdicts());
    for (String reason : script.reasons()) {
      assertThat(replay.json().get("reason").asString()).as("" + file).contains(reason);
    }
    if (!script.shown().isEmpty()) {
      String report = rig.cluster.json("report", replay.json().get("run").asString()).toString();
      assertThat(report).as("" + file).contains(script.shown());
    }
    for (String count : script.counts()) {
      String field = count.substring(0, count.indexOf('='));
      assertThat(field + "=" + replay.json().get(field)).as(file + replay.out()).isEqualTo(count);
    }
  }
}
