package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.vault.Vault;

/**
 * A stream outside any capture, for a source that orders its records before it writes the capture.
 *
 * @param blocks the keys of its blocks, in key order
 */
public record SealedStream(List<String> blocks, List<Gap> gaps) {
  /** Empty if the stream has no seal. */
  public static CompletableFuture<Optional<SealedStream>> read(
      Vault vault, String folder, String name) {
    return vault
        .get(folder, CaptureLayout.SEALS + name)
        .thenApply(blob -> blob.map(Seal.CODEC::decode).map(SealedStream::of));
  }

  /** The gaps in the seal of a stream, or in its latest note if it has none yet. */
  public static CompletableFuture<List<Gap>> gapsSoFar(Vault vault, String folder, String name) {
    return read(vault, folder, name)
        .thenCompose(
            seal ->
                seal.isPresent()
                    ? completedFuture(seal.get().gaps)
                    : latestNote(vault, folder, name)
                        .thenApply(note -> note.map(Note::gaps).orElse(List.of())));
  }

  /** Whether a key is that of a stream's block, note or seal. */
  public static boolean isPart(String key) {
    return Stream.of(CaptureLayout.BLOCKS, CaptureLayout.NOTES, CaptureLayout.SEALS)
        .anyMatch(key::startsWith);
  }

  /**
   * The keys of the blocks that a stream has stored, sealed or not, in the order of their numbers.
   */
  public static CompletableFuture<List<String>> storedBlocks(
      Vault vault, String folder, String name) {
    return vault.keys(folder, CaptureLayout.BLOCKS + name + "/");
  }

  /** The keys of the first blocks of a stream whose requests come in key order. */
  public static List<String> firstBlocks(String name, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> CaptureLayout.numbered(CaptureLayout.BLOCKS + name, number))
        .toList();
  }

  /** Shortens the gap of a stream with no seal to what follows its last confirmed block. */
  public static CompletableFuture<Gap> unconfirmed(
      Vault vault, String folder, String name, Gap whole) {
    return latestNote(vault, folder, name)
        .thenApply(
            note ->
                note.map(
                        it ->
                            Gap.spanning(
                                List.of(it.until(), whole.to()), whole.code(), whole.cause()))
                    .orElse(whole));
  }

  /** The size of a stream's confirmed blocks, as of its latest note. */
  public static CompletableFuture<Long> bytesSoFar(Vault vault, String folder, String name) {
    return latestNote(vault, folder, name).thenApply(note -> note.map(Note::bytes).orElse(0L));
  }

  /** Adds what is confirmed of a stream to the counts of a capture that is recording. */
  public static CompletableFuture<Manifest> countInto(
      Manifest capture, Vault vault, String folder, String name) {
    // No note follows the requests that a stream confirms as it seals.
    return vault
        .get(folder, CaptureLayout.SEALS + name)
        .thenCompose(
            seal ->
                seal.isPresent()
                    ? completedFuture(seal.map(it -> Seal.CODEC.decode(it).totals()))
                    : latestNote(vault, folder, name))
        .thenApply(note -> note.map(capture::plusCounts).orElse(capture));
  }

  private static CompletableFuture<Optional<Note>> latestNote(
      Vault vault, String folder, String name) {
    return vault
        .keys(folder, CaptureLayout.NOTES + name + "/")
        .thenCompose(
            notes ->
                notes.isEmpty()
                    ? completedFuture(Optional.<byte[]>empty())
                    : vault.get(folder, notes.getLast()))
        .thenApply(note -> note.map(Note.CODEC::decode));
  }

  private static SealedStream of(Seal seal) {
    return new SealedStream(
        seal.blocks().stream()
            .sorted(Comparator.comparing(BlockInfo::lowest))
            .map(BlockInfo::key)
            .toList(),
        seal.totals().gaps());
  }
}
