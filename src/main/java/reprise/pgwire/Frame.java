package reprise.pgwire;

import java.util.Arrays;
import reprise.model.ByteReader;

/**
 * One message as it came off the wire, type and length included. The array is reused after the
 * handler returns: {@link #copy} it to keep it.
 */
public record Frame(byte[] bytes, int offset, int length) {
  static final int HEADER_BYTES = 5;

  public char type() {
    return (char) (bytes[offset] & 0xFF);
  }

  public int bodyOffset() {
    return offset + HEADER_BYTES;
  }

  public int bodyLength() {
    return length - HEADER_BYTES;
  }

  /** The bytes of its message that are still to come, if it is only the first part of one. */
  public int missingBytes() {
    return new ByteReader(bytes, offset + 1, Integer.BYTES).int32() + 1 - length;
  }

  public ByteReader body() {
    return new ByteReader(bytes, bodyOffset(), bodyLength());
  }

  public Frame copy() {
    return new Frame(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
  }
}
