package reprise.plan;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * How many joins each chunk of a plan has, and how many pages in each lane. A page's number is its
 * chunk in the high 32 bits and its index among the lane's pages of that chunk in the low.
 */
final class PlanIndex {
  private static final int VERSION = 1;
  private static final int CHECKS_AT_ONCE = 32;

  private final long[] joinsBefore;
  private final int[][] pages;

  private PlanIndex(int chunks) {
    joinsBefore = new long[chunks + 1];
    pages = new int[chunks][Step.LANES];
  }

  static byte[] encode(List<Task.LaidOut> chunks) {
    var counts = new ByteWriter().varint(chunks.size());
    for (Task.LaidOut chunk : chunks) {
      counts.varint(chunk.joins());
      Arrays.stream(chunk.pages()).forEach(counts::varint);
    }
    return new ByteWriter().int8(VERSION).raw(Packing.of(counts)).toArray();
  }

  static PlanIndex decode(byte[] blob) {
    var in = new ByteReader(blob);
    int version = in.int8();
    if (version != VERSION) {
      throw Failure.refused("the plan has format version " + version + ": plan the capture again");
    }
    ByteReader counts = Packing.unpack(in);
    var index = new PlanIndex(counts.count());
    for (int chunk = 0; chunk < index.pages.length; chunk++) {
      index.joinsBefore[chunk + 1] = index.joinsBefore[chunk] + counts.varint();
      Arrays.setAll(index.pages[chunk], _ -> counts.smallVarint());
    }
    return index;
  }

  static byte[] sha256(Iterable<byte[]> blobs) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      blobs.forEach(digest::update);
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /**
   * The tasks that made a blob of the plan which the folder no longer has. A blob that is down to
   * one copy may be damaged, so its recorder must read it.
   */
  CompletableFuture<List<Task.Id>> lost(Env env, Vault vault, String folder) {
    var lost = new LinkedHashSet<Task.Id>();
    return vault
        .keysHeldTwice(folder)
        .thenCompose(safe -> env.offload(() -> makersOfAllBut(safe)))
        .thenCompose(
            doubtful ->
                Futures.forEach(
                    doubtful.entrySet(),
                    CHECKS_AT_ONCE,
                    blob ->
                        lost.contains(blob.getValue())
                            ? Futures.done()
                            : TaskRun.orLost(vault.get(folder, blob.getKey(), 0))
                                .thenApply(found -> found.isEmpty() && lost.add(blob.getValue()))))
        .thenApply(_ -> List.copyOf(lost));
  }

  private Map<String, Task.Id> makersOfAllBut(Set<String> keys) {
    var makers = new LinkedHashMap<String, Task.Id>();
    for (int chunk = 0; chunk < pages.length; chunk++) {
      var layout = new Task.Id(Stage.LAYOUT, chunk);
      makers.put(PlanFolders.commitsKey(chunk), new Task.Id(Stage.ORDER, chunk));
      makers.put(PlanFolders.graphKey(chunk), layout);
      for (int lane = 0; lane < Step.LANES; lane++) {
        for (int page = 0; page < pages[chunk][lane]; page++) {
          makers.put(PlanFolders.pageKey(chunk, lane, page), layout);
        }
      }
    }
    keys.forEach(makers::remove);
    return makers;
  }

  /** The ID of a chunk's first join, if it has one. */
  long firstJoinId(Plan plan, int chunk) {
    return plan.requests() + 1 + joinsBefore[chunk];
  }

  boolean hasJoins(int chunk) {
    return joinsBefore[chunk + 1] > joinsBefore[chunk];
  }

  /** The lane's lowest page number that is at least {@code from}, or -1 if there is none. */
  long pageFrom(int lane, long from) {
    for (long number = Math.max(0, from);
        number >> 32 < pages.length;
        number = ((number >> 32) + 1) << 32) {
      if ((number & 0xFFFFFFFFL) < pages[(int) (number >> 32)][lane]) {
        return number;
      }
    }
    return -1;
  }

  static String pageKey(int lane, long number) {
    return PlanFolders.pageKey((int) (number >> 32), lane, (int) number);
  }
}
