package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.harness.Running;
import reprise.model.Json;

/**
 * Runs commands one after another in one JVM. Each line of input is a JSON array of arguments. Both
 * outputs of a command end with a line of {@link #END}, its exit code, and whether more may follow.
 */
public final class CommandSeries {
  public static final char END = 4;

  private static final Pattern SPACES = Pattern.compile(" +");
  private static final int INODE = 9;

  private CommandSeries() {}

  public static void main(String[] none) throws IOException {
    Logging.forCommand();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      int exitCode = Main.execute(Json.MAPPER.readValue(line, String[].class));
      boolean clean = isSoonClean();
      String end = END + "" + exitCode + " " + clean;
      System.err.println(end);
      Output.OUT.flush();
      // The commands' own writer would escape the mark.
      System.out.println(end);
    }
    Interrupts.exit(0);
  }

  /** A command may count on its process's end to close a connection or to stop a program. */
  private static boolean isSoonClean() throws IOException {
    for (int i = 0; i < 10; i++) {
      if (!hasConnection() && ProcessHandle.current().children().findAny().isEmpty()) {
        return true;
      }
      Running.sleep(Duration.ofMillis(20));
    }
    return false;
  }

  private static boolean hasConnection() throws IOException {
    var targets = new HashSet<String>();
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : open.toList()) {
        try {
          targets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // It has just been closed.
        }
      }
    }
    try (var tables = Files.newDirectoryStream(Path.of("/proc/self/net"), "tcp*")) {
      for (Path table : tables) {
        for (String line : Files.readAllLines(table)) {
          if (targets.contains("socket:[" + SPACES.split(line.strip(), -1)[INODE] + "]")) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
