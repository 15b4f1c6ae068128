package reprise.postgres.rows;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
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

  public void answer(RpcServer control) {
    control.on(START, this::start).on(SEAL, this::seal);
  }

  private CompletableFuture<String> start(Start start) {
    Env own = loop == null ? env.fork("row-changes") : loop;
    loop = own;
    slots.values().removeIf(slot -> slot.sealed.isDone());
    Duration patience = Duration.ofMillis(start.patienceMillis);
    return slots
        .computeIfAbsent(start.folder, folder -> new Slot(env, own, url, vault, folder, patience))
        .begun
        .thenApplyAsync(why -> why, env);
  }

  private CompletableFuture<Sealing> seal(String folder) {
    Slot slot = slots.get(folder);
    if (slot == null) {
      return CompletableFuture.completedFuture(
          new Sealing(RowLog.Seal.lost("the gateway that recorded them was restarted")));
    }
    slot.seal();
    return slot.sealed
        .thenApply(Sealing::new)
        .completeOnTimeout(new Sealing(null), 1, TimeUnit.SECONDS)
        .thenApplyAsync(sealing -> sealing, env);
  }
}
