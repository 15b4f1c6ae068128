package reprise.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws a {@link Failure}. */
public final class ByteReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  /** An unsigned byte. */
  public int int8() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean bool() {
    return int8() != 0;
  }

  public short int16() {
    return (short) (int8() << 8 | int8());
  }

  public int int32() {
    return (int) ByteWriter.INT.get(buffer, skip(4));
  }

  public long int64() {
    return (long) ByteWriter.LONG.get(buffer, skip(8));
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = buffer[skip(1)];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed();
  }

  /** A varint that must fit a non-negative int. */
  public int smallVarint() {
    long value = varint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw malformed();
    }
    return (int) value;
  }

  /** The number of items that follow, each at least a byte long: safe to allocate for. */
  public int count() {
    int count = smallVarint();
    if (count > remaining()) {
      throw malformed();
    }
    return count;
  }

  public long signed() {
    long value = varint();
    return (value >>> 1) ^ -(value & 1);
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] bytes() {
    return raw(smallVarint());
  }

  public byte @Nullable [] nullableBytes() {
    int lengthPlusOne = smallVarint();
    return lengthPlusOne == 0 ? null : raw(lengthPlusOne - 1);
  }

  public String string() {
    int length = smallVarint();
    return new String(buffer, skip(length), length, UTF_8);
  }

  public <T> T value(Codec<T> codec) {
    return codec.reader().apply(this);
  }

  public <T> List<T> list(Codec<T> codec) {
    int count = count();
    var items = new ArrayList<T>(count);
    for (int i = 0; i < count; i++) {
      items.add(value(codec));
    }
    return items;
  }

  /** Passes over {@code length} bytes and returns where they start in {@link #array}. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw malformed();
    }
    int start = position;
    position += length;
    return start;
  }

  public byte[] array() {
    return buffer;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasMore() {
    return position < end;
  }

  private Failure malformed() {
    return Failure.badInput("malformed or truncated data at byte " + position);
  }
}
