package reprise.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import reprise.cli.CommandSeries;
import reprise.model.Json;

/**
 * Runs commands in JVMs that have run others, which saves most of a short command's time. A JVM in
 * which a command has left a socket or a program behind is ended.
 */
final class WarmCommands implements AutoCloseable {
  /** What a command wrote, and the line that ended it, which is empty if the JVM ended. */
  private record Written(String text, String end) {}

  private final ProcessBuilder builder;
  private final List<Process> started = new CopyOnWriteArrayList<>();
  private final Deque<Process> idle = new ConcurrentLinkedDeque<>();

  WarmCommands(Path folder, Map<String, String> environment) {
    builder = new ProcessBuilder(Running.commandSeries()).directory(folder.toFile());
    builder.environment().putAll(environment);
  }

  Ran run(String... arguments) {
    try {
      Process process = idle.pollFirst();
      if (process == null) {
        process = builder.start();
        started.add(process);
      }
      return run(process, arguments);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Ran run(Process process, String... arguments) throws IOException {
    process
        .outputWriter(UTF_8)
        .append(Json.MAPPER.writeValueAsString(arguments).replace('\n', ' ') + "\n")
        .flush();
    CompletableFuture<Written> out = read(process.inputReader(UTF_8));
    CompletableFuture<Written> err = read(process.errorReader(UTF_8));
    if (out.copy().completeOnTimeout(null, Running.LIMIT_MINUTES, MINUTES).join() == null) {
      end(process);
      throw new AssertionError(List.of(arguments) + " did not end:\n" + err.join().text);
    }
    String end = out.join().end;
    int exitCode =
        end.isEmpty()
            ? process.onExit().join().exitValue()
            : Integer.parseInt(end.split(" ", 2)[0]);
    var ran = new Ran(List.of(arguments), exitCode, out.join().text, err.join().text);
    if (end.endsWith("true")) {
      idle.addFirst(process);
    } else {
      end(process);
    }
    return ran;
  }

  private static CompletableFuture<Written> read(BufferedReader from) {
    return CompletableFuture.supplyAsync(
        () -> {
          var text = new StringBuilder();
          try {
            for (int next = from.read(); next >= 0; next = from.read()) {
              if (next == CommandSeries.END) {
                return new Written(text.toString(), from.readLine());
              }
              text.append((char) next);
            }
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
          return new Written(text.toString(), "");
        },
        Thread.ofPlatform().daemon()::start);
  }

  private void end(Process process) {
    started.remove(process);
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }

  @Override
  public void close() {
    started.forEach(this::end);
  }
}
