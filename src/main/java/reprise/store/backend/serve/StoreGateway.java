package reprise.store.backend.serve;

import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import reprise.gateway.FrontDoor;
import reprise.gateway.Incarnation;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Startup;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.RequestSink;
import reprise.store.backend.record.StoreRecordings;
import reprise.store.backend.record.StoreSegments;
import reprise.store.kv.Storage;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.ReadQueue;

/** A gateway in front of a store: logs clients in, passes cancels on and seals its streams. */
public final class StoreGateway implements FrontDoor.Service {
  /** Answers within a second whether the stream is sealed yet. Refused by any other incarnation. */
  static final Method<Seal, Boolean> SEAL =
      Method.of("store.gateway.seal", Codec.json(Seal.class), Codec.json(Boolean.class));

  static final Method<StoreSegments.Seam, StoreSegments.Flushed> SEAM =
      Method.of(
          "store.gateway.seam",
          Codec.json(StoreSegments.Seam.class),
          Codec.json(StoreSegments.Flushed.class));

  /** Most transactions from before a seam end within this, and so do not hold it back. */
  private static final Duration SEAM_GRACE = Duration.ofMillis(100);

  private static final int SECRET_BYTES = 4;

  private final Env env;
  private final Incarnation incarnation;
  private final StoreRecordings recordings;
  private final Sessions sessions;
  private final Scram scram;
  private final SlowReaders backlog;
  private final Memory memory;
  private final Map<Integer, Cancellable> cancellable = new HashMap<>();
  private Supplier<CompletableFuture<List<String>>> openCaptures =
      () -> CompletableFuture.completedFuture(List.of());

  record Seal(String folder, String incarnation) {}

  private record Cancellable(byte[] secret, ClientConnection connection) {}

  public StoreGateway(
      Env env,
      Storage storage,
      Memory memory,
      Incarnation incarnation,
      String password,
      Function<String, RequestSink> tapes) {
    this.env = env;
    this.incarnation = incarnation;
    this.memory = memory;
    Clock clock = Clock.of(env);
    recordings = new StoreRecordings(clock, tapes);
    backlog = new SlowReaders(HeapShare.UNSENT.of(env), HeapShare.READS.of(env));
    var reads = new ReadQueue(env, HeapShare.READS.of(env), backlog);
    sessions =
        new Sessions(
            storage,
            new SqlEngine(storage, memory, reads, HeapShare.PLANS.of(env), true),
            clock,
            recordings);
    scram = new Scram(password, env.random());
  }

  /** {@code open} gives the folders of the captures that have not been stopped. */
  public CompletableFuture<Done> open(
      Node node,
      RpcServer control,
      int maxSessions,
      Supplier<CompletableFuture<List<String>>> open) {
    openCaptures = open;
    control.on(SEAL, this::seal).on(SEAM, this::seam);
    return new FrontDoor(env, this, maxSessions).open(node, control);
  }

  @Override
  public void admit(FrontDoor.Client client) {
    new ClientLogin(env, client, scram, settings -> serve(client, settings)).start();
  }

  @Override
  public CompletableFuture<Done> cancel(Startup.Cancel request) {
    Cancellable target = cancellable.get(request.process());
    if (target != null && MessageDigest.isEqual(target.secret, request.secret())) {
      target.connection.cancel();
    }
    return Futures.done();
  }

  @Override
  public CompletableFuture<Done> retire() {
    return openCaptures.get().thenCompose(recordings::retire);
  }

  @Override
  public boolean isRecording() {
    return recordings.anyUnsealed();
  }

  private void serve(FrontDoor.Client client, SessionSettings settings) {
    int process = unusedProcess();
    var secret = new byte[SECRET_BYTES];
    env.random().nextBytes(secret);
    var connection =
        new ClientConnection(
            env,
            client.wire(),
            sessions.open(client.session(), settings),
            backlog,
            memory,
            () -> {
              cancellable.remove(process);
              client.ended().run();
            });
    cancellable.put(process, new Cancellable(secret, connection));
    connection.start(new Backend.KeyData(process, secret));
  }

  private int unusedProcess() {
    int process;
    do {
      process = env.random().nextInt(1, Integer.MAX_VALUE);
    } while (cancellable.containsKey(process));
    return process;
  }

  private CompletableFuture<StoreSegments.Flushed> seam(StoreSegments.Seam seam) {
    return recordings
        .beginSeam(seam.folder(), seam.timestamp())
        .thenCompose(_ -> Futures.sleep(env, SEAM_GRACE))
        .thenCompose(_ -> recordings.flush(seam, incarnation.name()));
  }

  private CompletableFuture<Boolean> seal(Seal request) {
    if (!request.incarnation.equals(incarnation.name())) {
      throw Failure.refused("the gateway has restarted");
    }
    var answer = recordings.seal(request.folder).thenApply(_ -> true);
    env.schedule(Duration.ofSeconds(1), () -> answer.complete(false));
    return answer;
  }
}
