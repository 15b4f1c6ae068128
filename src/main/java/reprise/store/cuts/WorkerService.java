package reprise.store.cuts;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;

/** Runs tasks for {@link RemoteWorker}s. A task ends once nobody asks about it any more. */
public final class WorkerService {
  static final Duration LAPSE = Duration.ofSeconds(5);

  /** The task is a {@link Start}, which is decoded off the loop. */
  static final Method<byte[], Long> START = Method.of("store.cuts.start", Codec.BYTES, Codec.LONG);

  /** Answers with a {@link Status} once the task has ended, or after a short while. */
  static final Method<Long, byte[]> POLL = Method.of("store.cuts.poll", Codec.LONG, Codec.BYTES);

  static final Codec<Start> START_CODEC = Codec.json(Start.class);
  static final Codec<Status> STATUS_CODEC = Codec.json(Status.class);

  private static final Duration POLL_WAIT = Duration.ofMillis(200);

  /** One of the two is given. */
  record Start(CutWorker.@Nullable Scan scan, CutWorker.@Nullable Load load) {}

  /** {@code cuts} is null until the task has ended, and empty after a load. */
  record Status(String phase, long done, long total, @Nullable List<Cut> cuts) {}

  private final Env env;
  private final CutWorker worker;
  private final Map<Long, Task> tasks = new HashMap<>();

  private final class Task implements Progress {
    final long id = env.random().nextLong();
    final CompletableFuture<List<Cut>> result;
    Status status = new Status("", 0, 0, null);
    Env.Timer lapse = () -> {};

    Task(byte[] start) {
      tasks.put(id, this);
      renew();
      result = env.offload(() -> START_CODEC.decode(start)).thenCompose(this::run);
    }

    private CompletableFuture<List<Cut>> run(Start start) {
      return start.scan != null
          ? worker.scan(start.scan, this)
          : worker.load(requireNonNull(start.load), this).thenApply(_ -> List.of());
    }

    void renew() {
      lapse.cancel();
      lapse = env.schedule(LAPSE, () -> tasks.remove(id));
    }

    @Override
    public void update(String phase, long done, long total, String detail) {
      task(id).status = new Status(phase, done, total, null);
    }
  }

  private WorkerService(Env env, CutWorker worker) {
    this.env = env;
    this.worker = worker;
  }

  public static void start(Env env, CutWorker worker, RpcServer control) {
    var service = new WorkerService(env, worker);
    control.answer(START, start -> service.new Task(start).id).on(POLL, service::poll);
  }

  private CompletableFuture<byte[]> poll(long id) {
    Task task = task(id);
    task.renew();
    return task.result
        .thenApply(cuts -> new Status("", 0, 0, cuts))
        .applyToEither(Futures.sleep(env, POLL_WAIT).thenApply(_ -> task.status), it -> it)
        .thenCompose(status -> env.offload(() -> STATUS_CODEC.encode(status)));
  }

  private Task task(long id) {
    Task task = tasks.get(id);
    if (task == null) {
      throw Failure.unreachable("the store's node has restarted, or given the restore up");
    }
    return task;
  }
}
