package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Tells the database of production's URL from others. Behind a pooler any name may lead to it, so
 * only the server can say. Any loop may call it.
 */
public final class CapturedDatabase {
  /** No setting changes its answer. A copy of the server has another start. */
  static final String IDENTITY =
      """
      SELECT pg_catalog.concat(
        pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex'),
        pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_database(), 'SQL_ASCII'), 'hex'))
      """;

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** What {@link #IDENTITY} gives there for one capture, or nothing if it could not be asked. */
  record Identity(CompletableFuture<String> text) {}

  private final Env env;
  private final ServerUrl url;
  private volatile @Nullable Identity identity;
  private final Map<String, CompletableFuture<Boolean>> reached = new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<Boolean> pooled;

  CapturedDatabase(Env env, ServerUrl url) {
    this.env = env;
    this.url = url;
  }

  /** A capture is about to start. */
  void expectCapture(boolean behindAPooler) {
    reached.clear();
    identity = behindAPooler ? new Identity(ask(it -> it.text(IDENTITY), "")) : null;
  }

  /** That for the latest capture. Null if only the URL's name leads there. */
  @Nullable Identity identity() {
    return identity;
  }

  /** Whether a pooler's name leads there. It is asked once, as a capture ends. */
  CompletableFuture<Boolean> isReachedBy(String name) {
    Identity known = identity;
    if (known == null) {
      return CompletableFuture.completedFuture(false);
    }
    return reached.computeIfAbsent(
        name,
        _ ->
            within(() -> Database.askAnyServer(url.withDatabase(name), IDENTITY), "")
                .thenCombine(known.text(), (found, own) -> !found.isEmpty() && found.equals(own)));
  }

  /** For a gateway that has yet to hear of a capture. */
  synchronized CompletableFuture<Boolean> mayHaveOtherNames() {
    if (pooled == null) {
      pooled = ask(Database::isPooled, true);
    }
    return pooled;
  }

  private <T> CompletableFuture<T> ask(Function<Database, T> question, T otherwise) {
    return within(
        () -> {
          try (var database = new Database(url)) {
            return question.apply(database);
          }
        },
        otherwise);
  }

  private <T> CompletableFuture<T> within(Supplier<T> work, T otherwise) {
    return new OffLoop(env)
        .start(
            () ->
                env.offload(work::get)
                    .exceptionally(_ -> otherwise)
                    .applyToEither(
                        Futures.sleep(env, PATIENCE).thenApply(_ -> otherwise), it -> it));
  }
}
