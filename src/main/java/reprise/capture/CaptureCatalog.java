package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureFolder.Start;
import reprise.capture.CaptureSource.Opening;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** Finds captures by name, hands out names, and clears away starts that were killed. */
final class CaptureCatalog {
  /** A folder whose start has succeeded. */
  record Opened(CaptureFolder folder, Opening opening) {}

  private final Env env;
  private final Vault vault;

  CaptureCatalog(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
  }

  CompletableFuture<List<CaptureFolder>> all() {
    return under(CaptureLayout.ROOT);
  }

  CompletableFuture<List<CaptureFolder>> named(String name) {
    return Futures.done().thenCompose(_ -> under(CaptureLayout.folders(name)));
  }

  static CompletableFuture<List<Opened>> opened(List<CaptureFolder> folders) {
    return Futures.all(
            folders.stream()
                .map(
                    folder ->
                        folder
                            .start()
                            .thenApply(
                                start ->
                                    start
                                        .map(Start::opening)
                                        .map(opening -> new Opened(folder, opening))))
                .toList())
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  /**
   * Runs the work in a new folder of this name, unless the name is taken.
   *
   * @param source the production database that the work records, if any
   */
  <T> CompletableFuture<T> claim(
      String name,
      @Nullable CaptureSource source,
      Function<CaptureFolder, CompletableFuture<T>> work) {
    return named(name)
        .thenCompose(folders -> clearUnfinished(folders, source))
        .thenCompose(
            taken -> {
              if (!taken.isEmpty()) {
                throw Failure.badInput(
                    "there is a capture named "
                        + name
                        + " already: choose another name, or delete it");
              }
              return source == null ? Futures.done() : requireNoneRecording(source);
            })
        .thenCompose(
            _ -> {
              String id = HexFormat.of().toHexDigits(env.random().nextLong());
              var folder = new CaptureFolder(env, vault, CaptureLayout.folders(name) + id);
              return folder.beating(
                  source != null, () -> requireAlone(folder).thenCompose(_ -> work.apply(folder)));
            });
  }

  /** Clears what killed starts and aborts left, and returns the captures among the folders. */
  CompletableFuture<List<Opened>> clearUnfinished(
      List<CaptureFolder> folders, @Nullable CaptureSource source) {
    return Futures.forEach(folders, 4, folder -> clearIfUnfinished(folder, source))
        .thenCompose(_ -> opened(folders));
  }

  /** Without the source, a live folder is kept for the next command that can stop its recording. */
  static CompletableFuture<Done> discard(CaptureFolder folder, @Nullable CaptureSource source) {
    return source == null
        ? folder.isLive().thenCompose(live -> live ? Futures.done() : folder.delete())
        : source.abandon(folder.path).thenCompose(_ -> folder.delete());
  }

  private CompletableFuture<Done> clearIfUnfinished(
      CaptureFolder folder, @Nullable CaptureSource source) {
    return folder
        .start()
        .thenCompose(start -> start.isPresent() ? completedFuture(start.get()) : abandon(folder))
        .thenCompose(start -> start.opening() == null ? completedFuture(true) : isAborted(folder))
        .thenCompose(givenUp -> givenUp ? discard(folder, source) : Futures.done());
  }

  private static CompletableFuture<Boolean> isAborted(CaptureFolder folder) {
    return Refusals.orElse(folder.manifest(), Optional.empty())
        .thenApply(verdict -> verdict.filter(Abort::isAborted).isPresent());
  }

  private static CompletableFuture<Start> abandon(CaptureFolder folder) {
    return folder
        .isBeating()
        .thenCompose(beating -> beating ? failedFuture(busy(folder)) : folder.abandon());
  }

  private CompletableFuture<Done> requireNoneRecording(CaptureSource source) {
    return all()
        .thenCompose(
            folders -> Futures.forEach(folders, 4, folder -> requireNotRecording(folder, source)));
  }

  /** A start that was killed is cleared away, and so is not recording. */
  CompletableFuture<Done> requireNotRecording(CaptureFolder folder, CaptureSource source) {
    return folder
        .isRecording()
        .thenCompose(
            open ->
                open
                    ? clearUnfinished(List.of(folder), source)
                    : completedFuture(List.<Opened>of()))
        .thenApply(
            recording -> {
              if (!recording.isEmpty()) {
                throw Failure.badInput(
                    "capture "
                        + folder.name()
                        + " is recording: run 'reprise capture stop "
                        + folder.name()
                        + "' first");
              }
              return Done.DONE;
            });
  }

  /** Of two commands that claim a name at once, at least one sees the other and gives way. */
  private CompletableFuture<Done> requireAlone(CaptureFolder own) {
    return named(own.name())
        .thenCompose(
            folders ->
                Futures.all(
                    folders.stream()
                        .filter(other -> !other.path.equals(own.path))
                        .map(CaptureFolder::start)
                        .toList()))
        .thenCompose(
            rivals ->
                rivals.stream().allMatch(start -> start.equals(Optional.of(new Start(null))))
                    ? Futures.done()
                    : own.delete().thenCompose(_ -> failedFuture(busy(own))));
  }

  private static Failure busy(CaptureFolder folder) {
    return Failure.badInput("another command is still making capture " + folder.name());
  }

  private CompletableFuture<List<CaptureFolder>> under(String prefix) {
    return vault
        .folders(prefix)
        .thenApply(
            paths ->
                paths.stream()
                    .filter(CaptureLayout::isCapture)
                    .map(path -> new CaptureFolder(env, vault, path))
                    .toList());
  }
}
