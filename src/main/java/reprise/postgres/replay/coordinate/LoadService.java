package reprise.postgres.replay.coordinate;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.stored.StoredCapture;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * Runs {@link RowLoad}s on a test gateway, for a {@link RemoteLoader}. They take turns, since each
 * has several sessions and batches of rows. One whose caller no longer asks about it is given up.
 */
public final class LoadService {
  /** Its answer is false if the gateway has another server. */
  static final Method<Request, Boolean> START =
      Method.of("postgres.load.start", Codec.json(Request.class), Codec.json(Boolean.class));

  /** Answers once the load has ended, or after a second. */
  static final Method<String, Status> AWAIT =
      Method.of("postgres.load.await", Codec.STRING, Codec.json(Status.class));

  static final Duration LEASE = Duration.ofSeconds(20);

  private static final Duration POLL = Duration.ofSeconds(1);

  /** Changes take many times their text once they are parsed, and dozens of parts are cached. */
  private static final int HEAP_PER_COMMIT_BYTE = 256;

  record Request(String id, Manifest capture, String server, String database, RowLoad load) {}

  /** Unless it is {@code whole}, the commit after these is too large for the gateway's heap. */
  record Loaded(TableDigests added, long commits, boolean whole) {}

  record Status(@Nullable Loaded loaded) {}

  private static final class Job {
    final CompletableFuture<Loaded> result = new CompletableFuture<>();
    long askedNanos;
  }

  private final Env env;
  private final ServerUrl url;
  private final Vault vault;
  private final Map<String, Job> jobs = new HashMap<>();
  private final AtomicLong loadedCommits = new AtomicLong();
  private CompletableFuture<?> turn = Futures.done();

  private LoadService(Env env, ServerUrl url, Vault vault) {
    this.env = env;
    this.url = url;
    this.vault = vault;
  }

  public static void answer(Env env, ServerUrl url, Vault vault, RpcServer control) {
    var service = new LoadService(env, url, vault);
    control.answer(START, service::start).on(AWAIT, service::await);
    env.metrics()
        .counter(
            "loaded_commits",
            "Production's commits that it loaded for slices.",
            service.loadedCommits::get);
  }

  private boolean start(Request request) {
    if (!request.server.equals(url.address().toString())) {
      return false;
    }
    var job = new Job();
    job.askedNanos = env.nanoTime();
    jobs.put(request.id, job);
    var _ =
        turn.thenCompose(
                _ -> job.result.isDone() ? job.result : env.offload(() -> load(request, job)))
            .whenComplete(
                (loaded, error) -> {
                  if (error == null) {
                    job.result.complete(loaded);
                  } else {
                    job.result.completeExceptionally(error);
                  }
                });
    turn = CompletableFuture.allOf(turn, job.result).handle((_, _) -> Done.DONE);
    expire(request.id, job);
    return true;
  }

  private void expire(String id, Job job) {
    if (env.nanoTime() - job.askedNanos < LEASE.toNanos()) {
      env.schedule(POLL, () -> expire(id, job));
    } else {
      jobs.remove(id);
      job.result.completeExceptionally(givenUp());
    }
  }

  private CompletableFuture<Status> await(String id) {
    Job job = jobs.get(id);
    if (job == null) {
      throw givenUp();
    }
    job.askedNanos = env.nanoTime();
    return CompletableFuture.anyOf(job.result, Futures.sleep(env, POLL))
        .thenApply(first -> new Status(first instanceof Loaded loaded ? loaded : null));
  }

  private Loaded load(Request request, Job job) {
    var cuts = new Cuts(new StoredCapture(new OffLoop(env), vault, request.capture));
    long mostBytes = env.heapBytes() / HEAP_PER_COMMIT_BYTE;
    var count = new AtomicLong();
    var whole = new AtomicBoolean(true);
    // Otherwise a whole step of a flatMap would be checked at once, and leave the cache again.
    Spliterator<Long> oneByOne =
        Spliterators.spliteratorUnknownSize(
            request.load.commits(cuts).iterator(), Spliterator.ORDERED);
    Stream<Long> commits =
        StreamSupport.stream(oneByOne, false)
            .takeWhile(
                xid -> {
                  if (job.result.isDone()) {
                    throw givenUp();
                  }
                  if (cuts.rows().exceeds(xid, mostBytes)) {
                    whole.set(false);
                    return false;
                  }
                  count.incrementAndGet();
                  return true;
                });
    try (var database = new Database(url.withDatabase(request.database))) {
      TableDigests added = request.load.run(cuts, database, commits);
      loadedCommits.addAndGet(count.get());
      return new Loaded(added, count.get(), whole.get());
    }
  }

  private static Failure givenUp() {
    return Failure.failed(
        "the test gateway gave up loading production's rows: it restarted, or lost touch with the"
            + " command");
  }
}
