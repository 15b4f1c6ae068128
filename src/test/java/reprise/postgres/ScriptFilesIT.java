package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs each {@link Script}, and a fixed share of their {@link Variants}.
 *
 * <p>{@code -Dscripts=PATTERN} runs only the scripts whose names begin so, and no variant. {@code
 * -Dvariants=PATTERN} runs only the variants that have it in their names, even those that are left
 * out. So {@code -Dvariants=.} is the whole product, which takes hours of processor time.
 */
// Cores: 10
// Memory: 16 GB
class ScriptFilesIT {
  private static final Path LISTS = Path.of("src/test/resources/reprise/postgres");

  /** A variant's name alone decides whether it is in the share, so new scripts displace none. */
  private static final int ONE_VARIANT_IN = 40;

  @AutoClose private final ScriptPool pool = new ScriptPool();

  @TestFactory
  Stream<DynamicTest> eachGetsItsVerdict() throws IOException {
    return pool.start(chosen()).map(outcome -> dynamicTest(outcome.name(), () -> report(outcome)));
  }

  private static List<Script> chosen() throws IOException {
    List<Script> scripts = Script.chosen();
    Stream<Script> variants = scripts.stream().flatMap(script -> Variants.of(script).stream());
    String wanted = System.getProperty("variants");
    if (wanted != null) {
      return variants.filter(it -> it.name().matches(".*(" + wanted + ").*")).toList();
    }
    if (System.getProperty("scripts") != null) {
      return scripts;
    }
    List<String> leftOut = patterns("variants-left-out.txt");
    return Stream.concat(
            scripts.stream(),
            variants
                .filter(it -> isInShare(it.name()))
                .filter(it -> leftOut.stream().noneMatch(it.name()::matches)))
        .toList();
  }

  private static boolean isInShare(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).hashCode() % ONE_VARIANT_IN == 0;
  }

  private static List<String> patterns(String file) throws IOException {
    return Files.readAllLines(LISTS.resolve(file)).stream()
        .filter(line -> !line.matches("#.*|"))
        .toList();
  }

  private static void report(ScriptPool.Outcome outcome) throws IOException {
    if (outcome.failure() != null) {
      String message = outcome.name() + ": " + outcome.failure().getMessage();
      if (outcome.failure() instanceof ScriptRun.SetUpFailure
          && patterns("variants-unfit.txt").stream().anyMatch(outcome.name()::matches)) {
        abort(message);
      }
      throw new AssertionError(message, outcome.failure());
    }
  }
}
