package reprise.run;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/**
 * All that a run needs to go on, as of one moment.
 *
 * @param marks one for each lane
 * @param findings the mismatches since the checkpoint before
 */
public record Checkpoint(
    Standing standing, List<Mark> marks, List<Finding> findings, Undecidable undecidable) {
  private static final Codec<Standing> STANDING = Codec.json(Standing.class);

  private static final Codec<Checkpoint> PLAIN =
      new Codec<>(
          (checkpoint, out) ->
              out.value(checkpoint.standing, STANDING)
                  .list(checkpoint.marks, Mark.CODEC)
                  .list(checkpoint.findings, Finding.CODEC)
                  .value(checkpoint.undecidable, Undecidable.CODEC),
          in ->
              new Checkpoint(
                  in.value(STANDING),
                  in.list(Mark.CODEC),
                  in.list(Finding.CODEC),
                  // Those of release 0.1.0 end here.
                  in.hasMore() ? in.value(Undecidable.CODEC) : Undecidable.NONE));

  /** A run saves two a second. Before version 12 they were plain, which never begins with 0. */
  static final Codec<Checkpoint> CODEC =
      new Codec<>(
          (it, out) -> out.int8(0).raw(Packing.of(new ByteWriter().value(it, PLAIN))),
          in -> {
            if (in.array()[in.position()] != 0) {
              return in.value(PLAIN);
            }
            in.skip(1);
            return Packing.unpack(in).value(PLAIN);
          });

  /**
   * The run's totals, and where its sessions are.
   *
   * @param gateways the names of those that hold the attempt's sessions
   * @param differingAtCut the tables that differed at a slice's end; null until they are compared
   * @param storeTimestamp the last that the test store confirmed; null before version 5
   */
  public record Standing(
      String attempt,
      List<String> gateways,
      Counts counts,
      long elapsedMillis,
      long longestStallMs,
      int takeovers,
      int attempts,
      @Nullable List<String> differingAtCut,
      @Nullable Long storeTimestamp) {
    /** A test store that is not this far lacks commits that the run has counted. */
    public long reached() {
      return storeTimestamp == null ? 0 : storeTimestamp;
    }
  }

  /** Every request up to this position has been judged, in every lane. */
  public long compared() {
    return Mark.leastCompared(marks);
  }

  /** No request up to this position is ever repeated, in any lane. */
  public long settled() {
    return Mark.leastSettled(marks);
  }
}
