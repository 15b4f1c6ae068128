package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import reprise.capture.CaptureCatalog.Opened;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** Takes a capture to its closing and then its verdict, from wherever an earlier stop got to. */
record Stopping(Env env, Vault vault, Opened capture, CaptureSource source, Progress progress) {
  CompletableFuture<Manifest> run() {
    CaptureFolder folder = capture.folder();
    return folder
        .manifest()
        .thenCompose(
            decided ->
                decided.isPresent()
                    ? completedFuture(decided.get())
                    : closing()
                        .thenCompose(
                            closing ->
                                new Proof(env, vault, folder.path, capture.opening())
                                    .verdict(closing, progress)))
        .thenCompose(folder::decide)
        .thenCompose(decided -> source.finishReading(progress).thenApply(_ -> decided));
  }

  private CompletableFuture<Closing> closing() {
    CaptureFolder folder = capture.folder();
    progress.update("stopping the gateways' recording", 0, 0, "");
    return folder
        .closing()
        .thenCompose(decided -> decided.isPresent() ? completedFuture(decided.get()) : stopSource())
        .thenCompose(folder::decide);
  }

  /**
   * A source that no longer knows the capture, as after it was rebuilt, leaves a gap. It is asked
   * twice, because a racing stop can make it refuse once.
   */
  private CompletableFuture<Closing> stopSource() {
    Supplier<CompletableFuture<Closing>> stop =
        () ->
            source
                .stop(capture.folder().path, capture.opening(), progress)
                .exceptionallyCompose(Stopping::explain);
    Function<String, CompletableFuture<Closing>> giveUp =
        why ->
            completedFuture(
                allGap(
                    env,
                    capture.opening(),
                    Cause.PRODUCTION_LOST,
                    "production could not close the capture: " + why));
    return Refusals.recover(stop.get(), _ -> Refusals.recover(stop.get(), giveUp));
  }

  /** One build always orders a capture alike, and two builds' parts must not be mixed. */
  private static CompletableFuture<Closing> explain(Throwable error) {
    return CompletableFuture.failedFuture(
        Failure.codeOf(error) == Failure.Code.OTHER_BYTES
            ? Failure.expect(error)
                .after(
                    "if another build began this stop, finish it with that build; nothing is lost:"
                        + " ")
            : error);
  }

  static Closing allGap(Env env, Opening opening, Cause code, String cause) {
    long now = env.wallMicros();
    return new Closing(
        List.of(),
        now,
        TableDigests.NONE,
        List.of(Gap.since(opening, now, code, cause)),
        List.of());
  }
}
