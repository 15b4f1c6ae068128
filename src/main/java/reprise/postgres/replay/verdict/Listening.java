package reprise.postgres.replay.verdict;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** A connection that only listens for notifications. It lives on the loop. */
final class Listening implements Wire.Handler {
  private static final String STAY =
      "SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings WHERE name ="
          + " 'idle_session_timeout';";

  private final Wire wire;
  private final BiConsumer<String, String> listener;
  private CompletableFuture<Done> answered = new CompletableFuture<>();
  private boolean closed;

  private Listening(Wire wire, BiConsumer<String, String> listener) {
    this.wire = wire;
    this.listener = listener;
    wire.handTo(this);
  }

  /** {@code listener} gets each notification's channel and payload. */
  static CompletableFuture<Listening> open(
      Env env, ServerUrl url, Set<String> channels, BiConsumer<String, String> listener) {
    return new Login(env, url)
        .open(url.database(), Map.of("client_encoding", "UTF8"))
        .thenApply(opened -> new Listening(opened.wire(), listener))
        .thenCompose(it -> it.ask(STAY + listenOn(channels)).thenApply(_ -> it));
  }

  /** It never fails, since {@link #end} tells of a loss. */
  CompletableFuture<Done> add(Set<String> channels) {
    return closed
        ? Futures.done()
        : ask(listenOn(channels))
            .exceptionally(
                _ -> {
                  wire.close();
                  closed = true;
                  return Done.DONE;
                });
  }

  private static String listenOn(Set<String> channels) {
    return channels.stream()
        .map(it -> "LISTEN " + Database.quote(it))
        .collect(Collectors.joining(";"));
  }

  /** Tells whether it has heard all. The server delivers what is committed before it answers. */
  CompletableFuture<Boolean> end() {
    return closed
        ? CompletableFuture.completedFuture(false)
        : ask("SELECT")
            .handle(
                (_, lost) -> {
                  wire.close();
                  return lost == null;
                });
  }

  private CompletableFuture<Done> ask(String query) {
    answered = new CompletableFuture<>();
    wire.forward(new Sql(query, false).query());
    return answered;
  }

  @Override
  public void message(Frame frame) {
    switch (frame.type()) {
      case 'A' -> {
        ByteReader in = frame.body();
        in.skip(Integer.BYTES);
        listener.accept(Fields.string(in), Fields.string(in));
      }
      case 'E' -> violated(((Backend.Report) Backend.parse(frame)).message());
      case 'Z' -> answered.complete(Done.DONE);
      default -> {}
    }
  }

  @Override
  public void violated(String why) {
    answered.completeExceptionally(Failure.failed("could not listen on the test server: " + why));
  }

  @Override
  public void closed() {
    closed = true;
    violated("it closed the connection");
  }
}
