package reprise.postgres.state.stored;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;

/**
 * One link of a capture's chain: what ordering may read beyond that of the earlier links. It is
 * agreed once, when all that it names is durable. The stop adds the last.
 *
 * <p>It is made in this order: the seam, the list of streams, their blocks, the bound, and then the
 * row changes, the WAL and the definitions. So a stream that it does not name began to serve after
 * the seam, and the row changes and the WAL have each commit that a record tells of.
 *
 * @param number from 0
 * @param seam with a clock from just before it was taken. No later event may be ordered yet, since
 *     the capture may end here. The last one's is the capture's last snapshot.
 * @param after the server's clock just after the seam
 * @param bound sees each commit whose answer is in the blocks. The last one's is its seam.
 * @param nextXid no ID from this one on had been given out at the seam
 * @param streams all so far, in the order in which they began
 * @param rows all so far, with each commit that the bound sees. Null without row changes.
 * @param walParts the keys of further parts, which reach the bound
 * @param jumps the keys of all clock jumps so far
 * @param definitions null if the WAL shows no change since the last that were read
 * @param mends whether statements in doubt are to be mended
 * @param obstacle why this cannot be ordered as a continuation of the earlier ones, if so
 */
public record SegmentManifest(
    int number,
    Snapshot seam,
    long after,
    Snapshot bound,
    long nextXid,
    List<Stretch> streams,
    RowLog.@Nullable Seal rows,
    List<String> walParts,
    List<String> jumps,
    @Nullable Definitions definitions,
    boolean mends,
    @Nullable String obstacle,
    boolean last) {
  public static final Codec<SegmentManifest> CODEC = Codec.json(SegmentManifest.class);

  public SegmentManifest numbered(int other) {
    return new SegmentManifest(
        other,
        seam,
        after,
        bound,
        nextXid,
        streams,
        rows,
        walParts,
        jumps,
        definitions,
        mends,
        obstacle,
        last);
  }

  /** For a capture that ends at its seam. */
  public SegmentManifest asLast() {
    return new SegmentManifest(
        number,
        seam,
        after,
        seam,
        nextXid,
        streams.stream()
            .map(it -> new Stretch(it.stream, it.blocks, it.total, Long.MAX_VALUE, true))
            .toList(),
        rows,
        walParts,
        jumps,
        definitions,
        mends,
        obstacle,
        true);
  }

  /** This one and the next, as one with this one's number. */
  public SegmentManifest and(SegmentManifest next) {
    return new SegmentManifest(
        number,
        next.seam,
        next.after,
        next.bound,
        next.nextXid,
        next.streams.stream().map(this::followedBy).toList(),
        next.rows,
        Stream.concat(walParts.stream(), next.walParts.stream()).toList(),
        next.jumps,
        next.definitions == null ? definitions : next.definitions,
        next.mends,
        next.obstacle,
        next.last);
  }

  private Stretch followedBy(Stretch next) {
    Stream<String> earlier =
        streams.stream()
            .filter(it -> it.stream.equals(next.stream))
            .flatMap(it -> it.blocks.stream());
    return new Stretch(
        next.stream,
        Stream.concat(earlier, next.blocks.stream()).toList(),
        next.total,
        next.horizon,
        next.ends);
  }

  /**
   * A gateway's further raw blocks.
   *
   * @param blocks their keys in the raw folder, in order
   * @param total how many the stream has with these
   * @param horizon each transaction that began before it is in those. It is past the seam, unless a
   *     long transaction holds it back.
   * @param ends whether the stream has no more blocks
   */
  public record Stretch(
      String stream, List<String> blocks, int total, long horizon, boolean ends) {}

  /**
   * The catalog, from no earlier than the bound. The last manifest always has it.
   *
   * @param altered since the capture's start
   * @param unlogged the qualified names of the tables that were so at the start, or are now
   */
  public record Definitions(
      CaptureBoundary moment, List<AlteredRelation> altered, List<String> unlogged) {}
}
