package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.capture.CaptureFolder.Start;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;

/** Gives up a capture. Production is freed of it even if the recorders are away. */
record Abort(Env env, CaptureCatalog catalog, String name, CaptureSource source) {

  /** Completes with false if the capture has its verdict, and so is kept. */
  CompletableFuture<Boolean> run() {
    CompletableFuture<Boolean> ended = endRecording().exceptionally(_ -> false);
    return catalog
        .named(name)
        .thenCompose(
            folders ->
                folders.isEmpty()
                    ? failedFuture(Captures.noSuchCapture(name))
                    : Futures.all(folders.stream().map(it -> discard(it, ended)).toList()))
        .thenApply(discarded -> requireChecked(discarded.contains(true)))
        .exceptionallyCompose(error -> ended.thenCompose(yes -> failedFuture(explain(error, yes))));
  }

  /** Completes with whether production was recording it. */
  private CompletableFuture<Boolean> endRecording() {
    return source
        .recording()
        .thenCompose(
            folders -> {
              List<String> own =
                  folders.stream()
                      .filter(folder -> CaptureLayout.nameOf(folder).equals(name))
                      .toList();
              return Futures.forEach(own, 1, source::abandon).thenApply(_ -> !own.isEmpty());
            });
  }

  private CompletableFuture<Boolean> discard(
      CaptureFolder folder, CompletableFuture<Boolean> ended) {
    return verdict(folder)
        .thenCompose(
            verdict -> {
              if (verdict.isEmpty() || isAborted(verdict.get())) {
                return completedFuture(true);
              }
              // A racing stop may have found the gap that this command made.
              return verdict.get().state() == Manifest.State.GAP ? ended : completedFuture(false);
            })
        .thenCompose(
            givenUp ->
                (givenUp ? CaptureCatalog.discard(folder, source) : source.abandon(folder.path))
                    .thenApply(_ -> givenUp));
  }

  /**
   * Proposes a verdict of its own, so that of an abort and a stop only one succeeds. Empty if the
   * start never finished, or nothing is left.
   */
  private CompletableFuture<Optional<Manifest>> verdict(CaptureFolder folder) {
    return Refusals.recover(
        folder
            .manifest()
            .thenCompose(known -> known.isPresent() ? completedFuture(known) : propose(folder)),
        why ->
            folder
                .beats()
                .thenApply(
                    beats -> {
                      if (beats > 0) {
                        throw Failure.refused(
                            "%s may have stopped, and is kept: %s. `capture delete` removes it."
                                .formatted(name, why));
                      }
                      return Optional.empty();
                    }));
  }

  private CompletableFuture<Optional<Manifest>> propose(CaptureFolder folder) {
    return Refusals.orElse(folder.abandon(), new Start(null))
        .thenCompose(
            start -> {
              Opening opening = start.opening();
              if (opening == null) {
                return completedFuture(Optional.<Manifest>empty());
              }
              Closing closing =
                  Stopping.allGap(env, opening, Cause.ABORTED, "the capture was aborted");
              return folder
                  .decide(
                      new Manifest(
                          name,
                          folder.path,
                          Manifest.State.GAP,
                          opening,
                          closing,
                          0,
                          0,
                          0,
                          0,
                          closing.gaps()))
                  .thenApply(Optional::of);
            })
        // No stop can decide on full disks either, and this capture may be what fills them.
        .exceptionallyCompose(
            error -> Refusals.isDiskFailure(error) ? folder.manifest() : failedFuture(error));
  }

  /** Whether it is the verdict of an abort, which may have been killed before it could delete. */
  static boolean isAborted(Manifest verdict) {
    return verdict.gaps().stream().anyMatch(gap -> gap.code() == Cause.ABORTED);
  }

  private boolean requireChecked(boolean deleted) {
    Optional<String> why = source.unchecked();
    if (deleted && why.isPresent()) {
      throw Failure.failed(
          "%s is deleted, but production could not be asked whether it is free of it: %s"
              .formatted(name, why.get()));
    }
    return deleted;
  }

  private Throwable explain(Throwable error, boolean ended) {
    return ended && Failure.is(Failure.Kind.UNREACHABLE, error)
        ? Failure.unreachable(
            "production has stopped recording %s, but it is not deleted yet: %s. Run this again later."
                .formatted(name, Failure.describe(error)))
        : error;
  }
}
