package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.connection.LinkWatch;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standstill;

/** One of PostgreSQL's own programs, running against a database. */
final class ClientProgram implements AutoCloseable, Standstill.Link {
  private static final int MAX_ERROR_CHARS = 2000;

  final Process process;
  private final String name;
  private final CompletableFuture<String> errors = new CompletableFuture<>();

  ClientProgram(ServerUrl url, List<String> command) {
    this(url, command, Map.of(), _ -> true);
  }

  /** {@code goesOn} gets each line of standard error, and says whether the program may go on. */
  ClientProgram(
      ServerUrl url,
      List<String> command,
      Map<String, String> variables,
      Predicate<String> goesOn) {
    name = command.getFirst();
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("PG"));
    var all = new TreeMap<>(url.environment());
    all.putAll(variables);
    setInUtf8(builder, all);
    try {
      process = builder.start();
    } catch (IOException error) {
      throw Failure.failed("cannot run " + name + ": put PostgreSQL's client programs on the PATH");
    }
    Standstill.note(this, url);
    Thread.startVirtualThread(() -> readErrors(goesOn));
  }

  /**
   * Java encodes variables by the locale, and cron has none. So a shell decodes what is not ASCII.
   */
  private static void setInUtf8(ProcessBuilder builder, Map<String, String> variables) {
    var script = new StringBuilder();
    variables.forEach(
        (variable, value) -> {
          boolean ascii = value.chars().allMatch(c -> c < 0x80);
          builder.environment().put(variable, ascii ? value : inOctal(value));
          if (!ascii) {
            // The dot keeps a last newline.
            script.append("V=$(printf \"$V.\"); V=${V%.}; ".replace("V", variable));
          }
        });
    if (!script.isEmpty()) {
      builder.command(
          Stream.concat(
                  Stream.of("/bin/sh", "-c", script + "exec \"$@\"", "sh"),
                  builder.command().stream())
              .toList());
    }
  }

  private static String inOctal(String text) {
    var escapes = new StringBuilder();
    for (byte each : text.getBytes(UTF_8)) {
      escapes.append('\\').append(Integer.toOctalString(each & 0xFF));
    }
    return escapes.toString();
  }

  /** The processor time that it and its children have used, which stands still while they wait. */
  long work() {
    return Stream.concat(Stream.of(process.toHandle()), process.descendants())
        .flatMap(it -> it.info().totalCpuDuration().stream())
        .reduce(Duration::plus)
        .map(Duration::toNanos)
        .orElse(LinkWatch.NO_WAIT);
  }

  /** Waits for its end, and fails with its own words unless it succeeded. */
  void await() {
    if (!succeeds()) {
      // It prints no SQLSTATE. A deadlock's detail has the lock mode's name, in every language.
      boolean deadlock = errors.join().contains("AccessShareLock");
      throw Failure.failed(
          deadlock ? Failure.Code.DEADLOCK : Failure.Code.NONE,
          name + " failed: " + errors.join().strip());
    }
  }

  /** Waits for its end, and for all that it has written to standard error. */
  boolean succeeds() {
    errors.join();
    return process.onExit().join().exitValue() == 0;
  }

  /** On a milder signal it would wait for the server to take a cancel. */
  @Override
  public void cut() {
    process.destroyForcibly();
  }

  @Override
  public void close() {
    process.destroy();
  }

  private void readErrors(Predicate<String> goesOn) {
    var first = new StringBuilder();
    try (BufferedReader in = process.errorReader(UTF_8)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        if (first.length() < MAX_ERROR_CHARS) {
          first.append(line).append('\n');
        }
        if (!goesOn.test(line)) {
          close();
          break;
        }
      }
    } catch (IOException error) {
      first.append(error.getMessage());
    } finally {
      errors.complete(first.toString());
    }
  }
}
