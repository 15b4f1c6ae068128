package reprise.capture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Agreement;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * The three decisions of a capture's life: its opening, its closing and its manifest. Each is made
 * once, however many commands race. Until the first, the command that is making the capture beats
 * once a second, so that others can tell it from one that was killed.
 */
final class CaptureFolder {
  private static final String BEATS = "beat/";
  private static final String LIVE_BEATS = BEATS + "live";
  private static final String WRITTEN_BEATS = BEATS + "written";
  private static final Duration BEAT = Duration.ofSeconds(1);
  private static final Duration DEAD_AFTER = Duration.ofSeconds(3);
  private static final Codec<Start> START = CaptureLayout.versioned(Codec.json(Start.class));
  private static final Codec<Closing> CLOSING = CaptureLayout.versioned(Codec.json(Closing.class));
  private static final Codec<Manifest> MANIFEST =
      CaptureLayout.versioned(Codec.json(Manifest.class));

  /** How the start ended. Without an opening it was abandoned. */
  record Start(@Nullable Opening opening) {}

  final String path;
  private final Env env;
  private final Vault vault;

  CaptureFolder(Env env, Vault vault, String path) {
    this.env = env;
    this.vault = vault;
    this.path = path;
  }

  String name() {
    return CaptureLayout.nameOf(path);
  }

  /** Makes the folder, and beats until the work has ended. */
  <T> CompletableFuture<T> beating(boolean live, Supplier<CompletableFuture<T>> work) {
    String prefix = live ? LIVE_BEATS : WRITTEN_BEATS;
    return beat(prefix, 0)
        .thenCompose(
            _ -> {
              CompletableFuture<T> working = work.get();
              keepBeating(prefix, 1, working);
              return working;
            });
  }

  /** Whether a command is still making the capture. It takes some seconds to tell. */
  CompletableFuture<Boolean> isBeating() {
    return beats()
        .thenCompose(
            before ->
                Futures.sleep(env, DEAD_AFTER)
                    .thenCompose(_ -> beats())
                    .thenApply(after -> after > before));
  }

  CompletableFuture<Integer> beats() {
    return vault.keys(path, BEATS).thenApply(List::size);
  }

  /** Gives the start up unless it has ended, and completes with how it did. */
  CompletableFuture<Start> abandon() {
    var abandoned = new Start(null);
    return start()
        .thenCompose(
            start ->
                start.isPresent()
                    ? CompletableFuture.completedFuture(start.get())
                    : Refusals.orElse(decide(abandoned), abandoned));
  }

  /** Whether it was begun on a production database. */
  CompletableFuture<Boolean> isLive() {
    return vault.keys(path, LIVE_BEATS).thenApply(beats -> !beats.isEmpty());
  }

  /** Whether production may still be writing to it. Any vote on its closing comes after that. */
  CompletableFuture<Boolean> isRecording() {
    return isLive()
        .thenCombine(
            vault.keys(path, CaptureLayout.CLOSING), (live, keys) -> live && keys.isEmpty());
  }

  CompletableFuture<Optional<Start>> start() {
    return read(CaptureLayout.OPENING, START);
  }

  CompletableFuture<Start> decide(Start start) {
    return decide(CaptureLayout.OPENING, START, start);
  }

  CompletableFuture<Optional<Closing>> closing() {
    return read(CaptureLayout.CLOSING, CLOSING);
  }

  CompletableFuture<Closing> decide(Closing closing) {
    return decide(CaptureLayout.CLOSING, CLOSING, closing);
  }

  CompletableFuture<Optional<Manifest>> manifest() {
    return read(CaptureLayout.MANIFEST, MANIFEST);
  }

  /** Completes once the manifest that won has two verified copies. */
  CompletableFuture<Manifest> decide(Manifest manifest) {
    return decide(CaptureLayout.MANIFEST, MANIFEST, manifest)
        .thenCompose(
            chosen -> vault.verify(path, List.of(CaptureLayout.MANIFEST)).thenApply(_ -> chosen));
  }

  /** Deletes the plans first, so that a delete that is killed can be run again. */
  CompletableFuture<Done> delete() {
    return deletePlans().thenCompose(_ -> vault.delete(path)).thenCompose(_ -> deletePlans());
  }

  private CompletableFuture<Done> deletePlans() {
    return vault.folders(path + "/").thenCompose(plans -> Futures.forEach(plans, 4, vault::delete));
  }

  private void keepBeating(String prefix, long number, CompletableFuture<?> working) {
    env.schedule(
        BEAT,
        () -> {
          if (!working.isDone()) {
            // A beat that fails is no matter: the work uses the same vault, and will say so.
            beat(prefix, number).whenComplete((_, _) -> keepBeating(prefix, number + 1, working));
          }
        });
  }

  private CompletableFuture<Done> beat(String prefix, long number) {
    return vault.put(path, CaptureLayout.numbered(prefix, number), new byte[0]);
  }

  private <T> CompletableFuture<Optional<T>> read(String key, Codec<T> codec) {
    return Agreement.chosen(vault, path, key).thenApply(found -> found.map(codec::decode));
  }

  private <T> CompletableFuture<T> decide(String key, Codec<T> codec, T proposal) {
    return Agreement.decide(env, vault, path, key, codec.encode(proposal)).thenApply(codec::decode);
  }
}
