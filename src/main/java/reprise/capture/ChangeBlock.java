package reprise.capture;

import java.util.List;
import java.util.function.IntFunction;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;

/**
 * A stored block of commits' row changes, which are in the back end's own form. Each commit has a
 * positive number, and later commits have higher ones. Blocks' ranges of numbers may overlap.
 *
 * @param plainBytes its size before compression
 */
public record ChangeBlock(String key, long lowest, long highest, int commits, int plainBytes) {
  private static final int VERSION = 2;

  static final Codec<ChangeBlock> CODEC =
      new Codec<>(
          (it, out) ->
              out.string(it.key)
                  .varint(it.lowest)
                  .varint(it.highest)
                  .varint(it.commits)
                  .varint(it.plainBytes),
          in ->
              new ChangeBlock(
                  in.string(), in.varint(), in.varint(), in.smallVarint(), in.smallVarint()));

  /** Takes a block's commits, in no particular order. */
  public interface Visitor {
    /** {@code hash} is the write-set hash that was taken when the commit was made. */
    void commit(long number, int hash, ByteReader rows);
  }

  /** Stands for commits whose rows were given up. It tells only how much they wrote. */
  public static ChangeBlock givenUp(long lowest, long highest, long plainBytes) {
    return new ChangeBlock("", lowest, highest, 0, (int) Math.min(Integer.MAX_VALUE, plainBytes));
  }

  public boolean isKept() {
    return commits > 0;
  }

  /** Whether it may hold a commit with a number above {@code after}, up to {@code through}. */
  public boolean overlaps(long after, long through) {
    return highest > after && lowest <= through && after < through;
  }

  public static long commits(List<ChangeBlock> blocks) {
    return blocks.stream().mapToLong(ChangeBlock::commits).sum();
  }

  /** Whether its commits' hashes cover their values. In version 1 they cover tables and keys. */
  public static boolean hashesValues(byte[] stored) {
    return stored[0] > 1;
  }

  /** {@code room} is as for {@link Packing#unpack}. */
  public static void read(byte[] stored, IntFunction<byte[]> room, Visitor visitor) {
    var header = new ByteReader(stored);
    int version = header.int8();
    if (version < 1 || version > VERSION) {
      throw Failure.refused(
          "row changes have format version "
              + version
              + ", and this release reads up to "
              + VERSION);
    }
    long number = 0;
    for (ByteReader in = Packing.unpack(header, room); in.hasMore(); ) {
      number += in.signed();
      int hash = in.int32();
      int length = in.int32();
      visitor.commit(number, hash, new ByteReader(in.array(), in.skip(length), length));
    }
  }

  /** Gathers one block's commits, uncompressed. */
  static final class Builder {
    private final ByteWriter plain = new ByteWriter();
    private long last;
    private long lowest = Long.MAX_VALUE;
    private long highest;
    private int commits;

    <T> void add(long number, int hash, T rows, Codec<T> codec) {
      int start = plain.signed(number - last).int32(hash).int32(0).size();
      plain.value(rows, codec).setInt32(start - Integer.BYTES, plain.size() - start);
      last = number;
      lowest = Math.min(lowest, number);
      highest = Math.max(highest, number);
      commits++;
    }

    int size() {
      return plain.size();
    }

    ChangeBlock describe(String key) {
      return new ChangeBlock(key, lowest, highest, commits, plain.size());
    }

    /** It may run on another thread once nothing more is added. */
    byte[] encode() {
      var out = new ByteWriter().int8(VERSION);
      try (var packing = new Packing()) {
        packing.pack(plain, out);
      }
      return out.toArray();
    }
  }
}
