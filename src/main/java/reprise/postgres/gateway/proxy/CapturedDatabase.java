package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.proxy.Whereabouts.Place;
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

  /** All sessions share its answers, and one login is under way at a time. */
  private final class Question<T> {
    private final Supplier<T> ask;
    private final T otherwise;
    private @Nullable CompletableFuture<T> latest;
    private long askedNanos;

    Question(Supplier<T> ask, T otherwise) {
      this.ask = ask;
      this.otherwise = otherwise;
    }

    synchronized CompletableFuture<T> answer(long afterNanos) {
      if (latest != null && askedNanos - afterNanos >= 0) {
        return latest;
      }
      if (latest != null && !latest.isDone()) {
        return latest.thenCompose(_ -> answer(afterNanos));
      }
      askedNanos = env.nanoTime();
      latest = within(ask, otherwise);
      return latest;
    }
  }

  private final Env env;
  private final ServerUrl url;
  private volatile @Nullable Identity identity;
  private final Map<String, Question<String>> byName = new ConcurrentHashMap<>();
  private final Question<ServerProcesses> processes =
      new Question<>(this::list, ServerProcesses.UNKNOWN);
  private volatile ServerProcesses listed = ServerProcesses.UNKNOWN;
  private @Nullable CompletableFuture<Boolean> pooled;

  CapturedDatabase(Env env, ServerUrl url) {
    this.env = env;
    this.url = url;
  }

  /** A capture is about to start. */
  void expectCapture(boolean behindAPooler) {
    byName.clear();
    identity = behindAPooler ? new Identity(ask(it -> it.text(IDENTITY), "")) : null;
    if (behindAPooler) {
      // A later list is compared with this one.
      Futures.detach(env, processes.answer(env.nanoTime()));
    }
  }

  /** That for the latest capture. Null if only the URL's name leads there. */
  @Nullable Identity identity() {
    return identity;
  }

  /** Where a pooler's name leads, by a login from after that moment. */
  CompletableFuture<Place> placeOf(String name, long afterNanos) {
    Identity known = identity;
    if (known == null) {
      return CompletableFuture.completedFuture(Place.ELSEWHERE);
    }
    return byName
        .computeIfAbsent(
            name,
            _ -> new Question<>(() -> Database.askAnyServer(url.withDatabase(name), IDENTITY), ""))
        .answer(afterNanos)
        .thenCombine(
            known.text(),
            (found, own) ->
                found.isEmpty() || own.isEmpty()
                    ? Place.UNTOLD
                    : found.equals(own) ? Place.CAPTURED : Place.ELSEWHERE);
  }

  /** As {@link ServerProcesses#mayHaveGained}, by a list from after those moments. */
  CompletableFuture<Boolean> mayHaveGained(
      String user, LongPredicate ofOthers, long fromNanos, long toNanos) {
    return processes
        .answer(toNanos)
        .thenApply(it -> it.mayHaveGained(user, ofOthers, fromNanos, toNanos));
  }

  /** For a gateway that has yet to hear of a capture. */
  synchronized CompletableFuture<Boolean> mayHaveOtherNames() {
    if (pooled == null) {
      pooled = ask(Database::isPooled, true);
    }
    return pooled;
  }

  private ServerProcesses list() {
    long asked = env.nanoTime();
    String text = Database.askAnyServer(url, ServerProcesses.QUERY);
    ServerProcesses now = listed.followedBy(text, asked, env.nanoTime());
    listed = now;
    return now;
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
