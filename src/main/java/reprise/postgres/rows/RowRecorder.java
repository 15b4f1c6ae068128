package reprise.postgres.rows;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import reprise.gateway.Drain;
import reprise.model.Codec;
import reprise.postgres.raw.Suspect;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Method;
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

  /** Answers as {@link #SEAL} does, at once, and ends nothing. */
  static final Method<String, Sealing> INQUIRE =
      Method.of("postgres.rows.inquire", Codec.STRING, Codec.json(Sealing.class));

  private static final Sealing RESTARTED =
      new Sealing(RowLog.Seal.lost("the gateway that recorded them was restarted"));

  record Start(String folder, long patienceMillis) {}

  record Sealing(RowLog.@Nullable Seal seal) {}

  private final Env env;
  private final ServerUrl url;
  private final Vault vault;
  private final Map<String, Slot> slots = new HashMap<>();
  private @Nullable Env loop;

  public RowRecorder(Env env, ServerUrl url, Vault vault) {
    this.env = env;
    this.url = url;
    this.vault = vault;
  }

  /** Whether it is recording those of the capture with this folder. */
  public boolean isRecording(String folder) {
    Slot slot = slots.get(folder);
    return slot != null && !slot.sealed.isDone();
  }

  /** {@code alarm} takes a folder, and commits whose rows could not be applied, on any thread. */
  public void answer(RpcServer control, BiConsumer<String, List<Suspect>> alarm) {
    control
        .on(START, start -> start(start, new Lookout(it -> alarm.accept(start.folder, it))))
        .on(SEAL, this::seal)
        .answer(INQUIRE, this::inquire)
        .answer(
            Drain.OBSTACLE,
            _ ->
                slots.keySet().stream().anyMatch(this::isRecording)
                    ? "it records a capture's row changes, which no other gateway can take over"
                    : "");
  }

  private CompletableFuture<String> start(Start start, Lookout lookout) {
    Env own = loop == null ? env.fork("row-changes") : loop;
    loop = own;
    slots.values().removeIf(slot -> slot.sealed.isDone());
    Duration patience = Duration.ofMillis(start.patienceMillis);
    return slots
        .computeIfAbsent(
            start.folder,
            folder -> new Slot(env, own, url, vault, folder, lookout, patience, Slot.FOR_A_REPLY))
        .begun
        .thenApplyAsync(why -> why, env);
  }

  private Sealing inquire(String folder) {
    Slot slot = slots.get(folder);
    return slot == null ? RESTARTED : new Sealing(slot.sealed.isDone() ? slot.sealed.join() : null);
  }

  private CompletableFuture<Sealing> seal(String folder) {
    Slot slot = slots.get(folder);
    if (slot == null) {
      return CompletableFuture.completedFuture(RESTARTED);
    }
    slot.seal();
    return slot.sealed
        .thenApply(Sealing::new)
        .completeOnTimeout(new Sealing(null), 1, TimeUnit.SECONDS)
        .thenApplyAsync(sealing -> sealing, env);
  }
}
