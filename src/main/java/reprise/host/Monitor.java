package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import reprise.model.Failure;
import reprise.runtime.Address;

/** Serves {@code /metrics} and {@code /health} off the loops, so that it can report a stuck one. */
public final class Monitor implements AutoCloseable {
  private static final int STUCK_SECONDS = 2;

  private final Host host;
  private final BooleanSupplier ready;
  private final HttpServer server;

  public Monitor(Host host, Address address, BooleanSupplier ready) {
    this.host = host;
    this.ready = ready;
    try {
      server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (IOException error) {
      throw Failure.badInput("cannot listen on " + address + ": " + error.getMessage());
    }
    Runtime jvm = Runtime.getRuntime();
    long started = System.nanoTime();
    host.figures.gauge(
        "heap_used_bytes", "Heap in use", () -> jvm.totalMemory() - jvm.freeMemory());
    host.figures.gauge("heap_limit_bytes", "The heap's limit", jvm::maxMemory);
    host.figures.gauge(
        "uptime_seconds",
        "Time since the start",
        () -> (System.nanoTime() - started) / 1_000_000_000);
    server.createContext("/metrics", this::metrics);
    server.createContext("/health", this::health);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void metrics(HttpExchange exchange) throws IOException {
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, host.figures.snapshots());
    exchange.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
    reply(exchange, 200, text.toByteArray());
  }

  private void health(HttpExchange exchange) throws IOException {
    String state =
        ready.getAsBoolean()
            ? host.probeLoops()
                .thenApply(_ -> "ok")
                .completeOnTimeout("stuck", STUCK_SECONDS, SECONDS)
                .join()
            : "starting";
    reply(exchange, state.equals("ok") ? 200 : 503, (state + "\n").getBytes(UTF_8));
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
