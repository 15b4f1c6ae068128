package reprise.capture.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.function.IntFunction;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/**
 * Writes compressed sections: the raw length, the stored length and the bytes. A section that
 * Zstandard does not shrink is stored as it is, with equal lengths.
 */
public final class Packing implements AutoCloseable {
  private static final int SMALLEST_WORTH_COMPRESSING = 64;

  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private byte[] scratch = CallFormat.NO_BYTES;

  /** These sections, one after another. */
  public static byte[] of(ByteWriter... sections) {
    var out = new ByteWriter();
    try (var packing = new Packing()) {
      for (ByteWriter section : sections) {
        packing.pack(section, out);
      }
    }
    return out.toArray();
  }

  /** Links the native code. Left to its first use, that would hold up a loop for some 0.2 s. */
  public static void link() {
    unpack(new ByteReader(of(new ByteWriter().raw(new byte[SMALLEST_WORTH_COMPRESSING]))));
  }

  public void pack(ByteWriter section, ByteWriter out) {
    int raw = section.size();
    int packed = raw;
    if (raw >= SMALLEST_WORTH_COMPRESSING) {
      int bound = Math.toIntExact(Zstd.compressBound(raw));
      if (scratch.length < bound) {
        scratch = new byte[bound];
      }
      packed = zstd.compressByteArray(scratch, 0, bound, section.array(), 0, raw);
    }
    int stored = Math.min(raw, packed);
    out.varint(raw).varint(stored).raw(stored < raw ? scratch : section.array(), 0, stored);
  }

  /** Reads the next section. The result may share the input's array. */
  public static ByteReader unpack(ByteReader in) {
    return unpack(in, byte[]::new);
  }

  /** {@code room} gives an array of at least that length to decompress into. */
  public static ByteReader unpack(ByteReader in, IntFunction<byte[]> room) {
    int raw = in.smallVarint();
    int stored = in.smallVarint();
    int start = in.skip(stored);
    if (stored == raw) {
      return new ByteReader(in.array(), start, raw);
    }
    try {
      if (Zstd.getFrameContentSize(in.array(), start, stored) == raw) {
        byte[] bytes = room.apply(raw);
        if (Zstd.decompressByteArray(bytes, 0, raw, in.array(), start, stored) == raw) {
          return new ByteReader(bytes, 0, raw);
        }
      }
    } catch (ZstdException e) {
      throw Failure.refused("damaged data at byte " + start + ": " + e.getMessage());
    }
    throw Failure.refused("damaged data at byte " + start + ": wrong length");
  }

  /** At most that many of the next section's first bytes, without room for the rest. */
  public static ByteReader unpackStart(ByteReader in, int bytes) {
    int raw = in.smallVarint();
    int stored = in.smallVarint();
    int start = in.skip(stored);
    if (stored == raw) {
      return new ByteReader(in.array(), start, Math.min(raw, bytes));
    }
    try (var zstd =
        new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(in.array(), start, stored))) {
      return new ByteReader(zstd.readNBytes(bytes));
    } catch (IOException e) {
      throw Failure.refused("damaged data at byte " + start + ": " + e.getMessage());
    }
  }

  public static void skip(ByteReader in) {
    in.varint();
    in.skip(in.smallVarint());
  }

  @Override
  public void close() {
    zstd.close();
  }
}
