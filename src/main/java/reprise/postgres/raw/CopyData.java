package reprise.postgres.raw;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static reprise.capture.Captures.COPY_DATA;

import java.util.Arrays;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * What a client sent in one COPY FROM: some pieces, each a blob in the capture's folder, and the
 * rest, which is in the statement's record.
 *
 * @param relativeTime whether a field may be a word such as {@code now}. Not before format 5.
 */
public record CopyData(String name, int pieces, byte[] rest, boolean relativeTime) {
  /** Data that has no pieces, and does not start like this, is stored as it is. */
  private static final byte[] MARK = "\0reprise copy\0".getBytes(US_ASCII);

  public static String key(String name, int piece) {
    return COPY_DATA + name + "/" + piece;
  }

  public static boolean isKey(String key) {
    return key.startsWith(COPY_DATA);
  }

  public static byte[] pack(ByteWriter piece) {
    return Packing.of(piece);
  }

  public static byte[] unpack(byte[] blob) {
    ByteReader piece = Packing.unpack(new ByteReader(blob));
    return piece.raw(piece.remaining());
  }

  public static CopyData decode(byte[] bytes) {
    if (!isMarked(bytes)) {
      return new CopyData("", 0, bytes, false);
    }
    var in = new ByteReader(bytes, MARK.length, bytes.length - MARK.length);
    return new CopyData(in.string(), in.smallVarint(), in.bytes(), in.remaining() > 0 && in.bool());
  }

  public byte[] encode() {
    return pieces == 0 && !relativeTime && !isMarked(rest)
        ? rest
        : new ByteWriter()
            .raw(MARK)
            .string(name)
            .varint(pieces)
            .bytes(rest)
            .bool(relativeTime)
            .toArray();
  }

  private static boolean isMarked(byte[] bytes) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, MARK.length), MARK, 0, MARK.length);
  }
}
