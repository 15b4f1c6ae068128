package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.vault.Refusals;

/**
 * The latencies that came after a run's last saved {@link Timings}, a batch for each checkpoint.
 * They outlive the coordinator, but are not synced. The next timings replace them, so each stretch
 * has a vault folder of its own, named for its first batch. A place is {@code TERM/N}.
 */
final class Samples {
  private static final String PREFIX = "samples/";

  private final RunFolder run;
  private final String prefix;
  private String current = "";

  Samples(RunFolder run) {
    this.run = run;
    prefix = PREFIX + run.run() + "/";
  }

  /** A try at a slice is never resumed, so it needs none. */
  CompletableFuture<Done> add(String place, byte[] batch) {
    if (batch.length == 0 || run.isSlice()) {
      return Futures.done();
    }
    boolean begins = current.isEmpty();
    current = begins ? prefix + place : current;
    String folder = current;
    byte[] blob = RunFolder.encode(Codec.BYTES, batch);
    // A successor deletes the folder. This coordinator learns of that from its term.
    return Refusals.orElse(
            retry(() -> run.vault().putRecomputable(folder, Map.of(place, blob))), Done.DONE)
        .thenCompose(_ -> begins ? deleteIfReplaced(folder) : Futures.done());
  }

  /** A coordinator that wakes from a pause may make a folder after its successor has cleared up. */
  private CompletableFuture<Done> deleteIfReplaced(String folder) {
    return run.lastKey(RunFolder.TIMINGS)
        .thenCompose(
            timings ->
                timings.isPresent()
                        && folder.compareTo(prefix + RunFolder.placeOf(timings.get())) < 0
                    ? retry(() -> run.vault().delete(folder))
                    : Futures.done());
  }

  /** Hands over, in order, the batches after one place and up to another. */
  CompletableFuture<Done> read(String after, String through, Consumer<byte[]> reader) {
    return folders()
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders,
                    1,
                    folder -> Refusals.orElse(read(folder, after, through, reader), Done.DONE)));
  }

  private CompletableFuture<Done> read(
      String folder, String after, String through, Consumer<byte[]> reader) {
    return retry(() -> run.vault().keys(folder, ""))
        .thenApply(
            places ->
                places.stream()
                    .filter(place -> place.compareTo(after) > 0 && place.compareTo(through) <= 0)
                    .toList())
        .thenCompose(
            places ->
                Futures.forEach(
                    places,
                    1,
                    place ->
                        retry(() -> run.vault().get(folder, place))
                            .thenAccept(
                                blob ->
                                    blob.ifPresent(
                                        it -> reader.accept(run.decode(it, Codec.BYTES))))));
  }

  /** Deletes the stretches that began before a place. */
  CompletableFuture<Done> deleteBefore(String place) {
    current = "";
    return delete(folder -> folder.compareTo(prefix + place) < 0);
  }

  CompletableFuture<Done> deleteAll() {
    return delete(_ -> true);
  }

  private CompletableFuture<Done> delete(Predicate<String> unwanted) {
    return folders()
        .thenApply(folders -> folders.stream().filter(unwanted).toList())
        .thenCompose(
            folders ->
                Futures.forEach(folders, 1, folder -> retry(() -> run.vault().delete(folder))));
  }

  private CompletableFuture<List<String>> folders() {
    return run.isSlice() ? completedFuture(List.of()) : retry(() -> run.vault().folders(prefix));
  }

  private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> call) {
    return Futures.retry(run.env(), RunFolder.PATIENCE, call);
  }
}
