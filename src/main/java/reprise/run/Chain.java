package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import reprise.model.Codec;
import reprise.runtime.Futures;

/**
 * The checkpoints of one run or try, up to one of them. Later ones are no part of it.
 *
 * @param head the key of its last checkpoint
 * @param from no request below this is judged in it
 */
record Chain(String run, String head, long from) {
  private static final Codec<Chain> CODEC =
      new Codec<>(
          (chain, out) -> out.string(chain.run).string(chain.head).varint(chain.from),
          in -> new Chain(in.string(), in.string(), in.varint()));

  static final Codec<List<Chain>> LIST =
      new Codec<>((chains, out) -> out.list(chains, CODEC), in -> in.list(CODEC));

  /** Empty if the folder has no checkpoint yet. */
  static CompletableFuture<Optional<Chain>> latest(RunFolder folder, long from) {
    return folder
        .lastKeptKey(RunFolder.CHECKPOINTS)
        .thenApply(key -> key.map(head -> new Chain(folder.run(), head, from)));
  }

  /** The chains that a run has left behind, and whose differences it still reports. */
  static CompletableFuture<List<Chain>> abandoned(RunFolder folder) {
    return folder.last(RunFolder.ABANDONED, LIST).thenApply(found -> found.orElse(List.of()));
  }

  /** Those, and the folder's latest chain if it has a difference. */
  static CompletableFuture<List<Chain>> allThatDiffer(RunFolder folder, long from) {
    return latest(folder, from)
        .thenCompose(
            latest ->
                latest.isEmpty()
                    ? completedFuture(latest)
                    : latest
                        .get()
                        .standing(folder)
                        .thenApply(at -> latest.filter(_ -> differs(at))))
        .thenCombine(
            abandoned(folder),
            (latest, earlier) ->
                Stream.concat(earlier.stream(), latest.stream()).distinct().toList());
  }

  private static boolean differs(Checkpoint.Standing standing) {
    return standing.counts().mismatches() > 0 || !tablesOf(standing).isEmpty();
  }

  static List<String> tablesOf(Checkpoint.Standing standing) {
    return Objects.requireNonNullElse(standing.differingAtCut(), List.of());
  }

  /** In these methods, {@code any} is any run's folder in the vault. */
  CompletableFuture<Checkpoint.Standing> standing(RunFolder any) {
    return read(any, head).thenApply(entry -> entry.checkpoint().standing());
  }

  CompletableFuture<RunFolder.Entry> read(RunFolder any, String key) {
    return any.named(run).get(key, RunFolder.Entry.CODEC);
  }

  /** The keys of all that may have a kind of result, oldest first. {@code count} is its total. */
  CompletableFuture<List<String>> keysWith(RunFolder any, ToLongFunction<Counts> count) {
    RunFolder folder = any.named(run);
    return read(any, head)
        .thenCompose(
            last -> {
              if (count.applyAsLong(last.checkpoint().standing().counts()) == 0) {
                return completedFuture(List.of());
              }
              return last.parent().isEmpty()
                  ? completedFuture(List.of(head))
                  : folder
                      .keys(RunFolder.CHECKPOINTS)
                      .thenCompose(all -> lineage(folder, all, last));
            });
  }

  /** Gives those checkpoints by their indexes. */
  CheckpointReader reader(RunFolder any, List<String> keys) {
    return new CheckpointReader(any.named(run), keys, 32, 256 << 10);
  }

  private CompletableFuture<List<String>> lineage(
      RunFolder folder, List<String> all, RunFolder.Entry last) {
    List<String> newestFirst = all.reversed();
    var reader = new CheckpointReader(folder, newestFirst, 256, 128);
    var keys = new ArrayList<>(List.of(head, last.parent()));
    return Futures.repeat(
            () -> {
              int index =
                  Collections.binarySearch(newestFirst, keys.getLast(), Comparator.reverseOrder());
              return (index < 0
                      ? read(folder, keys.getLast()).thenApply(RunFolder.Entry::parent)
                      : reader.parent(index))
                  .thenApply(parent -> !parent.isEmpty() && keys.add(parent));
            })
        .thenApply(_ -> keys.reversed());
  }
}
