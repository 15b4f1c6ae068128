package reprise.capture;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.vault.Refusals;

/** Gives up a capture. Production is freed of it even if the recorders are away. */
record Abort(Catalog catalog, String name, CaptureSource source) {
  /** Completes with false if the capture has its verdict, and so is kept. */
  CompletableFuture<Boolean> run() {
    CompletableFuture<Boolean> ended = endRecording().exceptionally(_ -> false);
    return catalog
        .named(name)
        .thenCompose(
            folders ->
                folders.isEmpty()
                    ? failedFuture(Captures.noSuchCapture(name))
                    : Futures.all(folders.stream().map(this::discard).toList()))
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
                  folders.stream().filter(folder -> Layout.nameOf(folder).equals(name)).toList();
              return Futures.forEach(own, 1, source::abandon).thenApply(_ -> !own.isEmpty());
            });
  }

  private CompletableFuture<Boolean> discard(CaptureFolder folder) {
    return Refusals.orElse(folder.manifest(), Optional.empty())
        .thenCompose(
            verdict ->
                (verdict.isPresent()
                        ? source.abandon(folder.path)
                        : Catalog.discard(folder, source))
                    .thenApply(_ -> verdict.isEmpty()));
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
