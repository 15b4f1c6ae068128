package reprise.plan.format;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/**
 * How many joins and snapshot nodes each chunk of a plan has, and how many pages in each lane. A
 * page's number is its chunk in the high 32 bits and its index among the lane's pages of that chunk
 * in the low.
 */
public final class PlanIndex {
  private static final int VERSION = 6;

  /** The version that last changed the pages. */
  private static final int LAYOUT = 3;

  /** The same for a plan by segment. */
  private static final int SEGMENT_LAYOUT = 6;

  /** The last version whose pages have no limit on their steps' bytes. */
  private static final int EARLIER_LAYOUT = 2;

  private final long[] joinsBefore;
  private final long[] snapshotsBefore;
  private final int[][] pages;

  private PlanIndex(int chunks) {
    joinsBefore = new long[chunks + 1];
    snapshotsBefore = new long[chunks + 1];
    pages = new int[chunks][Step.LANES];
  }

  public static byte[] encode(List<LaidOut> chunks, boolean earlierLayout) {
    var counts = new ByteWriter().varint(chunks.size());
    for (LaidOut chunk : chunks) {
      counts.varint(chunk.joins());
      Arrays.stream(chunk.pages()).forEach(counts::varint);
    }
    chunks.forEach(chunk -> counts.varint(chunk.snapshots()));
    return new ByteWriter()
        .int8(earlierLayout ? EARLIER_LAYOUT : VERSION)
        .raw(Packing.of(counts))
        .toArray();
  }

  static int layout(boolean bySegment, boolean earlierLayout) {
    return earlierLayout ? EARLIER_LAYOUT : bySegment ? SEGMENT_LAYOUT : LAYOUT;
  }

  public static PlanIndex decode(byte[] blob) {
    var in = new ByteReader(blob);
    int version = in.int8();
    if (version < 1 || version > VERSION) {
      throw Failure.refused("the plan has format version " + version + ": plan the capture again");
    }
    ByteReader counts = Packing.unpack(in);
    var index = new PlanIndex(counts.count());
    for (int chunk = 0; chunk < index.pages.length; chunk++) {
      index.joinsBefore[chunk + 1] = index.joinsBefore[chunk] + counts.varint();
      Arrays.setAll(index.pages[chunk], _ -> counts.smallVarint());
    }
    for (int chunk = 0; counts.hasMore(); chunk++) {
      index.snapshotsBefore[chunk + 1] = index.snapshotsBefore[chunk] + counts.varint();
    }
    return index;
  }

  public static byte[] sha256(Iterable<byte[]> blobs) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      blobs.forEach(digest::update);
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  public int chunks() {
    return pages.length;
  }

  public int pages(int chunk, int lane) {
    return pages[chunk][lane];
  }

  /** The ID of a chunk's first join, if it has one. */
  public long firstJoinId(Plan plan, int chunk) {
    return plan.requests() + 1 + joinsBefore[chunk];
  }

  /** The same for snapshot nodes, which come after all joins. */
  public long firstSnapshotId(Plan plan, int chunk) {
    return firstJoinId(plan, chunks()) + snapshotsBefore[chunk];
  }

  public boolean hasJoins(int chunk) {
    return joinsBefore[chunk + 1] > joinsBefore[chunk];
  }

  /** The lane's lowest page number that is at least {@code from}, or -1 if there is none. */
  public long pageFrom(int lane, long from) {
    for (long number = Math.max(0, from);
        number >> 32 < pages.length;
        number = firstPageOf((int) (number >> 32) + 1)) {
      if ((number & 0xFFFFFFFFL) < pages[(int) (number >> 32)][lane]) {
        return number;
      }
    }
    return -1;
  }

  /** No page of this chunk or a later one has a lower number. */
  public static long firstPageOf(int chunk) {
    return (long) chunk << 32;
  }

  public static String pageKey(int lane, long number) {
    return PlanFolders.pageKey((int) (number >> 32), lane, (int) number);
  }
}
