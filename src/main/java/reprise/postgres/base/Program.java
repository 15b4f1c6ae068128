package reprise.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.postgres.server.ServerUrl;

/** One of PostgreSQL's own programs, running against a database. */
final class Program implements AutoCloseable {
  private static final int MAX_ERROR_BYTES = 2000;

  final Process process;
  private final String name;
  private final CompletableFuture<String> errors = new CompletableFuture<>();

  Program(ServerUrl url, List<String> command) {
    name = command.getFirst();
    var builder = new ProcessBuilder(command);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("PG"));
    builder.environment().putAll(url.environment());
    try {
      process = builder.start();
    } catch (IOException error) {
      throw Failure.failed("cannot run " + name + ": put PostgreSQL's client programs on the PATH");
    }
    Thread.startVirtualThread(this::readErrors);
  }

  /** Waits for its end, and fails with its own words unless it succeeded. */
  void await() {
    if (process.onExit().join().exitValue() != 0) {
      throw Failure.failed(name + " failed: " + errors.join().strip());
    }
  }

  @Override
  public void close() {
    process.destroy();
  }

  private void readErrors() {
    try (InputStream in = process.getErrorStream()) {
      String first = new String(in.readNBytes(MAX_ERROR_BYTES), UTF_8);
      in.transferTo(OutputStream.nullOutputStream());
      errors.complete(first);
    } catch (IOException error) {
      errors.complete(String.valueOf(error.getMessage()));
    }
  }
}
