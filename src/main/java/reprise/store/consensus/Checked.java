package reprise.store.consensus;

import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.runtime.Halt;

/** The frame around all that a voter stores: length, CRC-32C, then a format version and a body. */
final class Checked {
  private static final int HEADER_BYTES = 8;
  private static final int VERSION = 5;

  private Checked() {}

  static void write(ByteWriter out, Consumer<ByteWriter> body) {
    int start = out.size();
    body.accept(out.int64(0).int8(VERSION));
    int length = out.size() - start - HEADER_BYTES;
    out.setInt32(start, length);
    out.setInt32(start + Integer.BYTES, checksum(out.array(), start + HEADER_BYTES, length));
  }

  /** The next frame's body, or null where there are zeros, damage or nothing. */
  static @Nullable ByteReader read(ByteReader in) {
    if (in.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = in.int32();
    int expected = in.int32();
    if (length <= 0
        || length > in.remaining()
        || checksum(in.array(), in.position(), length) != expected) {
      return null;
    }
    var body = new ByteReader(in.array(), in.skip(length), length);
    int version = body.int8();
    if (version < 1 || version > VERSION) {
      throw new Halt(
          "the store's log has format " + version + ", and this release reads 1 to " + VERSION);
    }
    return body;
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
