package reprise.postgres.capture.chain;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Build;
import reprise.runtime.Futures;

/**
 * The orderer's saved states. Each has a folder of its own, so that it can be deleted. Only the
 * build that wrote one can read it.
 */
public record Checkpoints(CaptureStart start) {
  private static final String FOLDERS = "/checkpoint-";
  private static final String HEADS = "head/";
  private static final int PART_BYTES = 4 << 20;
  private static final int PARTS_AT_ONCE = 4;

  /** One may be lost, or deleted while it is read. */
  private static final int KEPT = 2;

  /**
   * What an order reads that goes on from a checkpoint.
   *
   * @param manifests how many it has taken. Their segments and texts are stored.
   * @param firstBlocks by stream, the first raw block that it may read
   */
  public record Needs(int generation, int manifests, Map<String, Integer> firstBlocks) {}

  /** Orderers that race may store other bytes for one state, so the parts are named by hash. */
  public record Head(String folder, Needs needs, int build, String hash, int parts) {
    static final Codec<Head> CODEC = Codec.json(Head.class);

    public boolean isOfThisBuild() {
      return build == Build.ID;
    }

    private String keyOf(int part) {
      return hash + "/" + part;
    }
  }

  /** Stores one, and deletes those that are then too old. */
  public void save(Needs needs, byte[] state) {
    String folder =
        start.folder
            + FOLDERS
            + String.format(
                Locale.ROOT, "%04d-%09d-%08x", needs.generation, needs.manifests, Build.ID);
    String hash = HexFormat.of().toHexDigits(Hashes.of(state));
    var head = new Head(folder, needs, Build.ID, hash, Math.ceilDiv(state.length, PART_BYTES));
    start.loop.call(
        () ->
            Futures.forEach(
                IntStream.range(0, head.parts).boxed().toList(),
                PARTS_AT_ONCE,
                part -> start.vault.put(folder, head.keyOf(part), part(state, part))));
    start.loop.put(start.vault, folder, HEADS + hash, Head.CODEC.encode(head));

    if (new ManifestChain(start.loop, start.vault, start.folder).terms().isEmpty()) {
      // The capture has been stopped or deleted meanwhile.
      deleteAll();
      return;
    }
    List<String> folders = folders();
    headsIn(folders)
        .skip(KEPT - 1)
        .findFirst()
        .ifPresent(kept -> delete(folders.subList(0, folders.indexOf(kept.folder))));
  }

  /** The newest comes first. */
  public List<Head> heads() {
    return headsIn(folders()).toList();
  }

  /** Those of the oldest that is kept. */
  public Optional<Needs> needed() {
    return heads().stream().limit(KEPT).map(Head::needs).reduce((_, older) -> older);
  }

  /** For an order that cannot begin again. */
  public void requireThisBuild() {
    List<Head> heads = heads();
    if (heads.isEmpty()) {
      throw Failure.refused(
          "the raw streams have been freed, and the order's checkpoints are lost");
    } else if (heads.stream().noneMatch(Head::isOfThisBuild)) {
      throw Failure.failed(
          "the raw streams have been freed, so only the build of Reprise that ordered them can go"
              + " on: run this with that build. Nothing is lost.");
    }
  }

  public byte[] read(Head head) {
    var state = new ByteWriter();
    IntStream.range(0, head.parts)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                PARTS_AT_ONCE,
                part -> start.loop.require(start.vault, head.folder, head.keyOf(part))))
        .forEachOrdered(state::raw);
    return state.toArray();
  }

  public void deleteAll() {
    delete(folders());
  }

  private Stream<Head> headsIn(List<String> folders) {
    return folders.reversed().stream().flatMap(folder -> headIn(folder).stream());
  }

  private Optional<Head> headIn(String folder) {
    return start.loop.call(() -> start.vault.keys(folder, HEADS)).stream()
        .flatMap(key -> start.loop.call(() -> start.vault.get(folder, key)).stream())
        .findFirst()
        .map(Head.CODEC::decode);
  }

  private List<String> folders() {
    return start.loop.call(() -> start.vault.folders(start.folder + FOLDERS));
  }

  private void delete(List<String> folders) {
    start.loop.call(() -> Futures.forEach(folders, PARTS_AT_ONCE, start.vault::delete));
  }

  private static byte[] part(byte[] state, int number) {
    int from = number * PART_BYTES;
    return Arrays.copyOfRange(state, from, Math.min(state.length, from + PART_BYTES));
  }
}
