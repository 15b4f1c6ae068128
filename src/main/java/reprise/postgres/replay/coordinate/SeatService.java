package reprise.postgres.replay.coordinate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.cut.Cuts;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * Restores, prepares and finishes slices on a test gateway, for a {@link RemoteSeat}. That takes
 * thousands of round trips to the server, and all of production's rows. See
 * journal/slices-beside-the-server.md.
 */
public final class SeatService {
  /** It may be repeated. It answers why the command must do the work itself, or nothing. */
  static final Method<Request, String> START =
      Method.of("postgres.seat.start", Codec.json(Request.class), Codec.STRING);

  /** Answers once there is news, or after a second. */
  static final Method<Heard, News> AWAIT =
      Method.of("postgres.seat.await", Codec.json(Heard.class), Codec.json(News.class));

  /** Renews an owner's lease. */
  static final Method<String, Done> KEEP = Method.of("postgres.seat.keep", Codec.STRING);

  static final Duration LEASE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Changes take many times their text once they are parsed. */
  private static final int HEAP_PER_COMMIT_BYTE = 64;

  enum Kind {
    RESTORE,
    BEGIN,
    FINISH,
    PROVE
  }

  /**
   * @param subject the run for {@link Kind#BEGIN} and {@link Kind#PROVE}, and the attempt for
   *     {@link Kind#FINISH}
   * @param end as for {@link ServerSlicer#restore}
   */
  record Task(Kind kind, Manifest capture, String subject, @Nullable Cut cut, long end) {}

  /**
   * @param job rises with each of the owner's
   * @param server the identity of the one that the command has found fit
   * @param restorer the version of the command's pg_restore
   */
  record Request(
      String owner,
      int job,
      int seat,
      String server,
      long restorer,
      Set<String> trusted,
      Task task) {}

  /** The command has found that the work was still wanted after so many {@code questions}. */
  record Heard(String owner, int job, int questions, int warnings) {}

  /** {@code result} is JSON, and null while the work goes on. */
  record News(int questions, List<String> warnings, @Nullable String result) {}

  /** What one command has on one seat. */
  private static final class Owner {
    final TestServer server;
    @Nullable Job job;
    long heardNanos;

    Owner(TestServer server) {
      this.server = server;
    }
  }

  private static final class Job {
    final int number;
    final CompletableFuture<String> refusal = new CompletableFuture<>();
    final CompletableFuture<String> result = new CompletableFuture<>();
    final List<CompletableFuture<Done>> questions = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    CompletableFuture<Done> asked = new CompletableFuture<>();

    /** Completes once the work has really ended, which for one that is given up comes later. */
    CompletableFuture<?> ended = Futures.done();

    Job(int number) {
      this.number = number;
    }

    CompletableFuture<Done> stillWanted() {
      var question = new CompletableFuture<Done>();
      questions.add(question);
      asked.complete(Done.DONE);
      return question.applyToEither(result.thenApply(_ -> Done.DONE), done -> done);
    }

    void pulse() {
      if (result.isDone()) {
        throw givenUp();
      }
    }
  }

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;
  private final Map<String, Owner> owners = new HashMap<>();

  private SeatService(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
  }

  public static void answer(Env env, Cluster cluster, Vault vault, RpcServer control) {
    var service = new SeatService(env, cluster, vault);
    control.on(START, service::start).on(AWAIT, service::await).answer(KEEP, service::keep);
    RelayedLog.passOnTo(text -> env.execute(() -> service.warn(text)));
    env.metrics()
        .counter(
            "loaded_commits",
            "Production's commits that it loaded for slices.",
            RowLoad.LOADED::get);
  }

  private CompletableFuture<String> start(Request request) {
    Owner owner = owners.get(request.owner);
    if (owner == null) {
      owner = new Owner(TestServer.vetted(env, cluster.onSeat(request.seat), vault));
      owners.put(request.owner, owner);
      env.schedule(LEASE, () -> expire(request.owner));
    }
    owner.heardNanos = env.nanoTime();
    Job before = owner.job;
    if (before != null && before.number >= request.job) {
      return before.number == request.job ? before.refusal : failedFuture(givenUp());
    }
    var job = new Job(request.job);
    owner.job = job;
    if (before != null) {
      before.result.completeExceptionally(givenUp());
    }
    TestServer server = owner.server;
    job.ended =
        (before == null ? Futures.done() : before.ended)
            .thenCompose(_ -> server.onServer(it -> whyNot(it, server, request)))
            .thenCompose(
                why -> {
                  job.refusal.complete(why);
                  server.trust(request.trusted);
                  return why.isEmpty() ? work(server, request.task, job) : completedFuture("");
                })
            .handle(
                (result, error) -> {
                  job.refusal.complete("");
                  return error == null
                      ? job.result.complete(Json.MAPPER.writeValueAsString(result))
                      : job.result.completeExceptionally(error);
                });
    return job.refusal;
  }

  private String whyNot(Database reached, TestServer server, Request request) {
    Task task = request.task;
    if (!reached.serverIdentity().equals(request.server)) {
      return "it reaches another server, or that has restarted";
    } else if (task.kind != Kind.RESTORE) {
      return "";
    } else if (restorerFor(reached.url()) < request.restorer) {
      return "its PATH has no pg_restore of version %d or later".formatted(request.restorer);
    }
    Cuts cuts = server.slicer.open(task.capture);
    return cuts.holdsCommitOver(
            requireNonNull(task.cut).position(), env.heapBytes() / HEAP_PER_COMMIT_BYTE)
        ? "a commit is too large for its heap"
        : "";
  }

  /** It is 0 if there is none. */
  static long restorerFor(ServerUrl url) {
    try {
      return Dump.versionOf("pg_restore", url);
    } catch (Failure missing) {
      return 0;
    }
  }

  private static CompletableFuture<Object> work(TestServer server, Task task, Job job) {
    ServerSlicer slicer = server.slicer;
    CompletableFuture<?> result =
        switch (task.kind) {
          case RESTORE ->
              slicer.restoreHere(
                  job::stillWanted,
                  task.capture,
                  requireNonNull(task.cut),
                  task.end,
                  Progress.NONE,
                  job::pulse);
          case BEGIN ->
              server
                  .checkReady(task.capture)
                  .thenCompose(
                      _ ->
                          server.beginAttemptAt(
                              task.capture,
                              new NextAttempt(task.subject, "", "", 0, job::stillWanted),
                              task.cut));
          case FINISH -> slicer.finishHere(task.capture, task.subject);
          case PROVE -> slicer.proveHere(task.capture, task.subject);
        };
    return result.thenApply(it -> it);
  }

  private CompletableFuture<News> await(Heard heard) {
    keep(heard.owner);
    Owner owner = owners.get(heard.owner);
    Job job = owner == null ? null : owner.job;
    if (job == null || job.number != heard.job) {
      throw givenUp();
    }
    List.copyOf(job.questions.subList(0, heard.questions)).forEach(it -> it.complete(Done.DONE));
    if (job.questions.size() == heard.questions) {
      job.asked = new CompletableFuture<>();
    }
    return CompletableFuture.anyOf(job.result, job.asked, Futures.sleep(env, POLL))
        .thenApply(
            _ ->
                new News(
                    job.questions.size(),
                    List.copyOf(job.warnings.subList(heard.warnings, job.warnings.size())),
                    job.result.getNow(null)));
  }

  private Done keep(String name) {
    Optional.ofNullable(owners.get(name)).ifPresent(it -> it.heardNanos = env.nanoTime());
    return Done.DONE;
  }

  private void expire(String name) {
    Owner owner = requireNonNull(owners.get(name));
    if (env.nanoTime() - owner.heardNanos < LEASE.toNanos()) {
      env.schedule(POLL, () -> expire(name));
      return;
    }
    owners.remove(name);
    Job job = requireNonNull(owner.job);
    job.result.completeExceptionally(givenUp());
    Futures.detach(env, job.ended.thenCompose(_ -> owner.server.stopListening()));
  }

  /** Nothing tells whose work it is from, so it goes to the owner that was heard last. */
  private void warn(String text) {
    owners.values().stream()
        .filter(it -> it.job != null && !it.job.result.isDone())
        .max(Comparator.comparingLong(it -> it.heardNanos))
        .ifPresent(it -> requireNonNull(it.job).warnings.add(text));
  }

  private static Failure givenUp() {
    return Failure.failed(
        "the test gateway gave up its work on the slice: it restarted, or lost touch with the"
            + " command");
  }
}
