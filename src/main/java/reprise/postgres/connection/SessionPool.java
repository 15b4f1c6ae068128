package reprise.postgres.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * Shares work out among several sessions of a server, each with a thread.
 *
 * @param own the caller's session, which takes part
 * @param hire opens one more. If it fails, the others do its share.
 */
public record SessionPool<S>(S own, int size, Supplier<S> hire, Consumer<S> dismiss) {
  /**
   * A quarter of the connections that are left, so that none is taken from anyone. Each also needs
   * room in the lock table for a hundred partitions and their indexes.
   */
  private static final String ROOM =
      """
      SELECT least(current_setting('max_parallel_workers')::int / ?,
        current_setting('max_locks_per_transaction')::bigint * current_setting('max_connections')::int / 500,
        1 + least(
          current_setting('max_connections')::int
            - current_setting('superuser_reserved_connections')::int - count(*),
          nullif(min(rolconnlimit), -1) - count(*) FILTER (WHERE usename = session_user),
          nullif(min(datconnlimit), -1) - count(*) FILTER (WHERE a.datname = d.datname)) / 4)
      FROM pg_stat_activity a, pg_roles, pg_database d
      WHERE rolname = session_user AND d.datname = current_database() AND a.datid IS NOT NULL
      """;

  /** For a test server. */
  public static SessionPool<Database> of(Database own) {
    return new SessionPool<>(own, sizeFor(own, 1), () -> new Database(own.url()), Database::close);
  }

  /** The server's {@code max_parallel_workers}, divided by this, says how much it can take. */
  public static int sizeFor(Database database, int divisor) {
    return (int) Math.max(1, database.number(ROOM, divisor));
  }

  /** Begins the items in their order. After a failure it begins no more, and throws that. */
  public <T, R> List<R> map(List<T> items, BiFunction<S, T, R> work) {
    var results = new AtomicReferenceArray<R>(items.size());
    var next = new AtomicInteger();
    var failure = new AtomicReference<@Nullable RuntimeException>();
    Consumer<S> shift =
        session -> {
          try {
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < items.size(); ) {
              results.set(i, work.apply(session, items.get(i)));
            }
          } catch (RuntimeException error) {
            failure.compareAndSet(null, error);
          }
        };
    var others = new ArrayList<CompletableFuture<?>>();
    for (int i = 1; i < Math.min(size, items.size()); i++) {
      others.add(
          CompletableFuture.runAsync(
              () -> join(shift), Thread.ofPlatform().daemon().name("crew")::start));
    }
    shift.accept(own);
    others.forEach(CompletableFuture::join);
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
    return IntStream.range(0, items.size()).mapToObj(results::get).toList();
  }

  public <T> void forEach(List<T> items, BiConsumer<S, T> work) {
    map(
        items,
        (session, item) -> {
          work.accept(session, item);
          return item;
        });
  }

  private void join(Consumer<S> shift) {
    S session;
    try {
      session = hire.get();
    } catch (Failure noConnection) {
      return;
    }
    try {
      shift.accept(session);
    } finally {
      dismiss.accept(session);
    }
  }
}
