package reprise.capture;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** Makes a new capture from one with gaps. It shares no blob with that one. */
record Salvaging(
    Captures captures, Manifest capture, String name, CaptureSource source, Progress progress) {
  private static final int PARTS_AT_ONCE = 8;

  CompletableFuture<Manifest> run() {
    if (capture.state() != Manifest.State.GAP) {
      Captures.requireComplete(capture);
      throw Failure.badInput("capture " + capture.name() + " has no gap: replay it as it is");
    }
    return captures
        .create(name, this::write, progress)
        .thenCompose(this::requireRequests)
        .exceptionallyCompose(
            error ->
                Failure.unwrap(error) instanceof CaptureSource.TryAgain
                    ? run()
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Captures.Written> write(String folder) {
    return copyBase(folder)
        .thenCompose(_ -> source.salvage(capture, folder, progress))
        .thenApply(closing -> new Captures.Written(capture.opening(), closing));
  }

  private CompletableFuture<Done> copyBase(String folder) {
    int parts = capture.opening().baseParts();
    return Futures.forEach(
        IntStream.range(0, parts).boxed().toList(),
        PARTS_AT_ONCE,
        part -> {
          progress.update("copying the base", part, parts, "");
          return captures
              .readBase(capture, part)
              .thenCompose(bytes -> captures.vault().put(folder, Captures.baseKey(part), bytes));
        });
  }

  private CompletableFuture<Manifest> requireRequests(Manifest made) {
    return made.requests() > 0
        ? CompletableFuture.completedFuture(made)
        : captures
            .delete(name, source)
            .thenCompose(
                _ ->
                    CompletableFuture.failedFuture(
                        Salvaged.nothing(capture, "no request is left")));
  }
}
