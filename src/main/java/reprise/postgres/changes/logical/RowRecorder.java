package reprise.postgres.changes.logical;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.gateway.Drain;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Metrics;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/** Records a capture's row changes on a gateway, on a loop that serves no client. */
public final class RowRecorder {
  /** Answers with nothing once every later commit will be recorded, or else with why not. */
  static final Method<Start, String> START =
      Method.of("postgres.rows.start", Codec.json(Start.class), Codec.STRING);

  /** Ends the recording into a folder. It may be repeated, and must be until it has a seal. */
  static final Method<String, Sealing> SEAL =
      Method.of("postgres.rows.seal", Codec.STRING, Codec.json(Sealing.class));

  /** Answers as {@link #SEAL} does, at once, and ends nothing. The gateway stands by from then. */
  static final Method<String, Sealing> INQUIRE =
      Method.of("postgres.rows.inquire", Codec.STRING, Codec.json(Sealing.class));

  static final Duration GLANCE = Duration.ofSeconds(1);
  private static final Duration FOR_A_PEER = Duration.ofSeconds(10);
  private static final Duration FOR_THE_RECORDERS = Duration.ofDays(1);

  record Start(String folder, long patienceMillis) {}

  record Sealing(RowLog.@Nullable Seal seal, boolean reading) {}

  private final Env env;
  private final ServerUrl url;
  private final Vault vault;
  private final Supplier<List<RpcClient>> peers;
  private final Map<String, Slot> slots = new HashMap<>();
  private BiConsumer<String, List<Suspect>> alarm = (_, _) -> {};
  private @Nullable Env loop;
  private volatile @Nullable Slot latest;

  public RowRecorder(Env env, ServerUrl url, Vault vault, Supplier<List<RpcClient>> peers) {
    this.env = env;
    this.url = url;
    this.vault = vault;
    this.peers = peers;
  }

  /** Whether those of the capture with this folder are being recorded, for all that it knows. */
  public boolean isRecording(String folder) {
    Slot slot = slots.get(folder);
    return slot != null && !slot.sealed.isDone();
  }

  /** {@code warn} takes a folder, and commits whose rows could not be applied, on any thread. */
  public void answer(RpcServer control, BiConsumer<String, List<Suspect>> warn) {
    alarm = warn;
    Metrics metrics = env.metrics();
    metrics.gauge(
        "slot_lag_bytes", "WAL that the slot's reader has yet to get", () -> lag().unread());
    metrics.gauge(
        "slot_held_bytes", "WAL that the slot holds back on production", () -> lag().held());
    metrics.gauge(
        "slot_limit_bytes",
        "WAL that the slot may hold back, or 0 unless this gateway reads it",
        () -> lag().limit());
    control
        .on(START, this::start)
        .on(SEAL, this::seal)
        .answer(INQUIRE, folder -> state(standBy(folder)))
        .on(Drain.OBSTACLE, _ -> obstacle());
    Futures.detach(
        env,
        Futures.retry(env, FOR_THE_RECORDERS, this::standByForOpenCaptures)
            .exceptionally(_ -> Done.DONE));
  }

  private Slot.Lag lag() {
    Slot slot = latest;
    return slot == null ? Slot.Lag.NONE : slot.lag();
  }

  private CompletableFuture<Done> standByForOpenCaptures() {
    return new Captures(env, vault)
        .openFolders()
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders,
                    1,
                    folder ->
                        vault
                            .get(folder, RowRecording.BEGUN)
                            .thenApply(begun -> begun.map(_ -> standBy(folder)))));
  }

  private CompletableFuture<String> start(Start start) {
    return slot(start.folder, it -> it.make(Duration.ofMillis(start.patienceMillis)))
        .begun
        .thenApplyAsync(why -> why, env);
  }

  private Slot standBy(String folder) {
    return slot(folder, Slot::standBy);
  }

  private Slot slot(String folder, UnaryOperator<Slot> begin) {
    Slot slot = slots.get(folder);
    if (slot == null) {
      Env own = loop == null ? env.fork("row-changes") : loop;
      loop = own;
      slots.values().removeIf(old -> old.sealed.isDone());
      slot =
          begin.apply(
              new Slot(
                  env,
                  own,
                  url,
                  vault,
                  folder,
                  new SuspectCommitFinder(it -> alarm.accept(folder, it)),
                  () -> anyPeer(folder, GLANCE, Sealing::reading),
                  Slot.FOR_A_REPLY));
      slots.put(folder, slot);
      latest = slot;
    }
    return slot;
  }

  private static Sealing state(Slot slot) {
    return new Sealing(slot.sealed.isDone() ? slot.sealed.join() : null, slot.isReading());
  }

  private CompletableFuture<Sealing> seal(String folder) {
    Slot slot = standBy(folder);
    slot.seal();
    return slot.sealed
        .thenApply(_ -> Done.DONE)
        .completeOnTimeout(Done.DONE, 1, TimeUnit.SECONDS)
        .thenApplyAsync(_ -> state(slot), env);
  }

  private CompletableFuture<String> obstacle() {
    String folder = slots.keySet().stream().filter(this::isRecording).findAny().orElse("");
    if (folder.isEmpty()) {
      return CompletableFuture.completedFuture("");
    }
    String records = "it records a capture's row changes, and ";
    Slot slot = standBy(folder);
    return slot.isReading() && !slot.hasSpare()
        ? CompletableFuture.completedFuture(
            records + "max_replication_slots leaves no room for a handover")
        : anyPeer(folder, FOR_A_PEER, it -> it.seal == null)
            .thenApply(any -> any ? "" : records + "no other gateway answers to take them over");
  }

  private CompletableFuture<Boolean> anyPeer(
      String folder, Duration patience, Predicate<Sealing> test) {
    return Futures.all(
            peers.get().stream()
                .map(peer -> peer.call(INQUIRE, folder, patience))
                .map(answer -> answer.thenApply(test::test).exceptionally(_ -> false))
                .toList())
        .thenApply(answers -> answers.contains(true));
  }
}
