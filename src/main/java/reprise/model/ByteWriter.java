package reprise.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the binary form that {@link ByteReader} reads. Fixed-width numbers are big-endian. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int LARGE_BYTES = 4 << 20;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  public ByteWriter int8(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter bool(boolean value) {
    return int8(value ? 1 : 0);
  }

  public ByteWriter int16(int value) {
    return int8(value >> 8).int8(value);
  }

  public ByteWriter int32(int value) {
    reserve(4);
    INT.set(buffer, size, value);
    size += 4;
    return this;
  }

  public ByteWriter int64(long value) {
    reserve(8);
    LONG.set(buffer, size, value);
    size += 8;
    return this;
  }

  /** Seven bits a byte. A negative value takes ten bytes: use {@link #signed} for those. */
  public ByteWriter varint(long value) {
    reserve(10);
    while ((value & ~0x7FL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter signed(long value) {
    return varint((value << 1) ^ (value >> 63));
  }

  /** The bytes alone, with no length. */
  public ByteWriter raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public ByteWriter bytes(byte[] bytes) {
    return varint(bytes.length).raw(bytes);
  }

  public ByteWriter nullableBytes(byte @Nullable [] bytes) {
    return bytes == null ? varint(0) : varint(bytes.length + 1L).raw(bytes);
  }

  public ByteWriter string(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public <T> ByteWriter value(T value, Codec<T> codec) {
    codec.writer().accept(value, this);
    return this;
  }

  public <T> ByteWriter list(List<T> items, Codec<T> codec) {
    varint(items.size());
    items.forEach(item -> value(item, codec));
    return this;
  }

  /** Overwrites four bytes written earlier, such as a length. */
  public void setInt32(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /** The live buffer, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return buffer;
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Makes room for that many more bytes. */
  public void reserve(int bytes) {
    if (bytes > buffer.length - size) {
      // Or the few bytes behind a large value would double the buffer.
      int slack = bytes > LARGE_BYTES ? LARGE_BYTES / 16 : 0;
      buffer =
          Arrays.copyOf(buffer, Math.max(Math.addExact(size + slack, bytes), buffer.length * 2));
    }
  }
}
