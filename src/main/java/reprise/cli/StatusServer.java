package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.report.StatusPage;
import reprise.runtime.Address;

/** Serves {@code status} as a page. It has no login, so it listens only on loopback. */
final class StatusServer {
  private static final String HOST = "127.0.0.1";
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** Under any other name, the page is being read by a site that has pointed its own here. */
  private static final String OWN_NAMES = "(127\\.0\\.0\\.1|localhost|\\[::1])(:\\d+)?";

  private final Supplier<Object> status;
  private String page = "";
  private long madeNanos;

  /** {@code status} gives what {@code status --json} prints. */
  StatusServer(Supplier<Object> status) {
    this.status = status;
  }

  /** Returns the page's URL. With port 0 it takes a free one. */
  String start(int port) {
    if (port < 0 || port > Address.LAST_PORT) {
      throw Failure.badInput("--serve takes a port up to " + Address.LAST_PORT);
    }
    try {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0);
      server.createContext("/", this::answer);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.start();
      return "http://%s:%d/".formatted(HOST, server.getAddress().getPort());
    } catch (IOException error) {
      throw Failure.badInput(
          "cannot listen on %s:%d: %s".formatted(HOST, port, error.getMessage()));
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!String.valueOf(exchange.getRequestHeaders().getFirst("Host")).matches(OWN_NAMES)) {
        exchange.sendResponseHeaders(403, -1);
      } else if (!exchange.getRequestURI().getPath().equals("/")) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        byte[] body = page().getBytes(UTF_8);
        exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  /** Readers share a survey, and with no reader the nodes are not asked. */
  private synchronized String page() {
    if (page.isEmpty() || System.nanoTime() - madeNanos > FRESH.toNanos()) {
      Object found;
      try {
        found = status.get();
      } catch (RuntimeException error) {
        found = Output.replyTo(error).json();
      }
      page =
          new StatusPage(Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(found)), Instant.now())
              .html();
      madeNanos = System.nanoTime();
    }
    return page;
  }
}
