package reprise.capture;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Row changes for a capture that has none of its own. A whole replay keeps what its commits wrote,
 * numbered by their request IDs. If it is consistent, they are adopted as production's.
 */
public final class ReplayedChanges {
  private static final String FOLDERS = "/changes-";
  private static final String ADOPTED = "adopted";
  private static final Codec<List<ChangeBlock>> BLOCKS =
      CaptureLayout.versioned(
          new Codec<>(
              (it, out) -> out.list(it, ChangeBlock.CODEC), in -> in.list(ChangeBlock.CODEC)));
  private static final Duration PUT_PATIENCE = Duration.ofMinutes(2);
  private static final Duration SEAL_PATIENCE = Duration.ofSeconds(10);

  /** The blocks of one replay, and their folder. */
  public record Adopted(String folder, List<ChangeBlock> blocks) {}

  private final Env env;
  private final Vault vault;

  public ReplayedChanges(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
  }

  /** Where a run keeps them. It is deleted with the capture. */
  public static String folder(Manifest capture, String run) {
    return capture.folder() + FOLDERS + run;
  }

  public Keeper keeper(String folder) {
    return new Keeper(folder);
  }

  /** What one loop of a gate keeps in one attempt. */
  public final class Keeper {
    public final ChangeWriter writer;

    private final String folder;
    private final String stream = HexFormat.of().toHexDigits(env.random().nextLong());

    private Keeper(String folder) {
      this.folder = folder;
      writer = new ChangeWriter(env, stream, this::put);
    }

    public CompletableFuture<Done> seal() {
      return writer
          .flush()
          .thenCompose(blocks -> put(CaptureLayout.SEALS + stream, BLOCKS.encode(blocks)));
    }

    private CompletableFuture<Done> put(String key, byte[] blob) {
      return Futures.retry(env, PUT_PATIENCE, () -> vault.put(folder, key, blob));
    }
  }

  /** Waits a while for seals that hold exactly the capture's commits, and fails without them. */
  public CompletableFuture<Done> adopt(Manifest capture, String run) {
    String folder = folder(capture, run);
    return commits(capture)
        .thenCompose(made -> Futures.retry(env, SEAL_PATIENCE, () -> sealed(folder, made)))
        .thenCompose(blocks -> vault.put(folder, ADOPTED, BLOCKS.encode(blocks)));
  }

  /** Deletes what runs have kept in vain. */
  public CompletableFuture<Done> deleteUnadopted(Manifest capture) {
    return folders(capture)
        .thenCompose(
            folders ->
                Futures.forEach(
                    folders,
                    1,
                    folder ->
                        vault
                            .get(folder, ADOPTED)
                            .thenCompose(
                                it -> it.isEmpty() ? vault.delete(folder) : Futures.done())));
  }

  public CompletableFuture<Optional<Adopted>> find(Manifest capture) {
    return folders(capture)
        .thenCompose(folders -> Futures.all(folders.stream().map(this::adopted).toList()))
        .thenApply(all -> all.stream().flatMap(Optional::stream).findFirst());
  }

  /** Checks and repairs the copies of those that slices use. */
  CompletableFuture<List<Vault.Copies>> verify(Manifest capture, Progress progress) {
    return find(capture)
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return completedFuture(List.of());
              }
              var keys = new ArrayList<>(List.of(ADOPTED));
              found.get().blocks.stream()
                  .filter(ChangeBlock::isKept)
                  .forEach(it -> keys.add(it.key()));
              return Proof.verify(vault, found.get().folder, keys, progress);
            });
  }

  private CompletableFuture<Optional<Adopted>> adopted(String folder) {
    return vault
        .get(folder, ADOPTED)
        .thenApply(blob -> blob.map(bytes -> new Adopted(folder, BLOCKS.decode(bytes))));
  }

  private CompletableFuture<List<String>> folders(Manifest capture) {
    return vault.folders(capture.folder() + FOLDERS);
  }

  /** The earliest captures do not have production's count, so their requests are counted. */
  private CompletableFuture<Long> commits(Manifest capture) {
    Long made = requireNonNull(capture.closing()).commits();
    long[] found = {0};
    return made != null
        ? completedFuture(made)
        : new Captures(env, vault)
            .read(
                capture,
                (_, batch) -> {
                  found[0] += batch.stream().filter(it -> it.key().minor() == 0).count();
                  return Futures.done();
                })
            .thenApply(_ -> found[0]);
  }

  private CompletableFuture<List<ChangeBlock>> sealed(String folder, long commits) {
    var blocks = new ArrayList<ChangeBlock>();
    return vault
        .keys(folder, CaptureLayout.SEALS)
        .thenCompose(keys -> Futures.all(keys.stream().map(key -> vault.get(folder, key)).toList()))
        .thenApply(
            seals -> {
              seals.forEach(seal -> seal.map(BLOCKS::decode).ifPresent(blocks::addAll));
              if (ChangeBlock.commits(blocks) != commits) {
                throw Failure.unreachable("the replay did not keep the rows of every commit");
              }
              return blocks;
            });
  }
}
