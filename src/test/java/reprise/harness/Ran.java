package reprise.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import reprise.cli.Main;
import reprise.model.Json;
import tools.jackson.databind.JsonNode;

/** A program that has ended. */
public record Ran(List<String> command, int exitCode, String out, String err) {
  /** Fails the test, with all the output, unless the program ended with this code. */
  public Ran expect(int code) {
    assertThat(exitCode).as("the exit code of %s", this).isEqualTo(code);
    return this;
  }

  /** Without the JVM's flags and class path. */
  @Override
  public String toString() {
    List<String> words = command.subList(command.indexOf(Main.class.getName()) + 1, command.size());
    return "%s (exit %d)%n%s%s".formatted(words, exitCode, out, err);
  }

  public JsonNode json() {
    return Json.MAPPER.readTree(out);
  }

  public List<JsonNode> jsonLines() {
    return out.lines().map(Json.MAPPER::readTree).toList();
  }
}
