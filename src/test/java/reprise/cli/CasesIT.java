package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.FreePorts;

/**
 * Runs the scripts of {@code src/test/cases}, through the launcher and with the flags that users
 * get. {@code -Dcases=PATTERN} runs those that have it in their paths.
 *
 * <p>A file {@code NAME.open} marks a case as an open bug, which is expected to fail. It holds the
 * words with which the README's known issues name that bug.
 */
class CasesIT {
  private static final Path CASES = Path.of("src/test/cases");
  private static final String LIMIT_SECONDS = "400";

  /** Some bugs show in only every other run, so a few passes do not show that one is gone. */
  private static final int PASSES_OF_A_FIXED_BUG = 12;

  @AutoClose
  private final ExecutorService pool =
      Executors.newFixedThreadPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors() * 3, 8));

  @TestFactory
  Stream<DynamicTest> eachPassesUnlessItIsAKnownIssue() throws IOException {
    assumeTrue(
        System.getProperty("user.name").equals("root")
            && System.getenv("REPRISE_NEWER_POSTGRES") != null,
        "the cases need root, and what .ci/run installs");
    new Running(List.of("./reprise", "--version"), Path.of("."), Map.of()).await().expect(0);
    try (Stream<Path> files = Files.walk(CASES)) {
      return files
          .filter(file -> CASES.relativize(file).toString().matches(".+/[a-z][^/]*\\.sh"))
          .filter(file -> file.toString().matches(".*(" + System.getProperty("cases", "") + ").*"))
          .sorted()
          .map(this::start)
          .toList()
          .stream();
    }
  }

  private DynamicTest start(Path script) {
    Path marker = Path.of(script.toString().replaceFirst("sh$", "open"));
    boolean open = Files.exists(marker);
    var ended =
        CompletableFuture.supplyAsync(
            () -> untilItFails(script, open ? PASSES_OF_A_FIXED_BUG : 1), pool);
    return dynamicTest(
        CASES.relativize(script).toString(),
        () -> {
          if (open) {
            expectFailure(ended.join(), marker);
          } else {
            ended.join().expect(0);
          }
        });
  }

  private static void expectFailure(Ran ran, Path marker) throws IOException {
    assertThat(ran.exitCode()).as("the bug is gone, so delete %s", marker).isNotZero();
    assertThat(lastLine(ran)).as("%s did not get to its bug", ran).doesNotContain("set-up");
    String issue = Files.readString(marker).strip();
    String readme = Files.readString(Path.of("README.md"));
    assertThat(issue).as("%s", marker).isNotEmpty();
    assertThat(readme.substring(readme.indexOf("## Known issues"))).contains(issue);
    abort("known issue: " + issue);
  }

  private static String lastLine(Ran ran) {
    return ran.out().lines().reduce("", (_, later) -> later);
  }

  private static Ran untilItFails(Path script, int runs) {
    Ran ran = run(script);
    return ran.exitCode() != 0 || runs == 1 ? ran : untilItFails(script, runs - 1);
  }

  private static Ran run(Path script) {
    try (var ports = FreePorts.claim()) {
      var environment =
          Map.of("PORT", "" + ports.first(), "CASES_LIB", CASES.toAbsolutePath() + "/lib.sh");
      var command = List.of("timeout", LIMIT_SECONDS, "bash", script.toString());
      Instant start = Instant.now();
      Ran ran = new Running(command, Path.of("."), environment).await();
      System.out.printf(
          "%s: exit %d after %d s: %s%n",
          CASES.relativize(script),
          ran.exitCode(),
          start.until(Instant.now()).toSeconds(),
          lastLine(ran));
      return ran;
    }
  }
}
