package reprise.vault;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.model.Hashes;

/** The envelope of a recorder's own records: version, length, body and checksum. */
final class Records {
  private static final int VERSION = 1;
  static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int ENVELOPE_BYTES = HEADER_BYTES + Long.BYTES;

  private Records() {}

  static void write(ByteWriter out, Consumer<ByteWriter> body) {
    int start = out.size();
    body.accept(out.int8(VERSION).int32(0));
    out.setInt32(start + 1, out.size() - start - HEADER_BYTES);
    out.int64(Hashes.of(out.array(), start, out.size() - start));
  }

  /** The body of each intact record. A torn or damaged one costs only itself. */
  static List<ByteReader> read(byte[] file) {
    var bodies = new ArrayList<ByteReader>();
    int start = 0;
    while (file.length - start >= ENVELOPE_BYTES) {
      var in = new ByteReader(file, start, file.length - start);
      int version = in.int8();
      int length = in.int32();
      if (length < 0 || length > in.remaining() - Long.BYTES) {
        start++;
        continue;
      }
      var body = new ByteReader(file, in.skip(length), length);
      if (in.int64() != Hashes.of(file, start, HEADER_BYTES + length)) {
        start++;
        continue;
      }
      if (version != VERSION) {
        throw Failure.badInput(
            "the data folder is in format " + version + ", and this release reads " + VERSION);
      }
      bodies.add(body);
      start = in.position();
    }
    return bodies;
  }
}
