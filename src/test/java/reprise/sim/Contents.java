package reprise.sim;

import java.util.Arrays;

/** A file's bytes. Holes read as zeros. */
final class Contents {
  private byte[] bytes;
  private int size;

  Contents(byte[] initial) {
    bytes = initial.clone();
    size = initial.length;
  }

  int size() {
    return size;
  }

  void write(long position, byte[] source, int from, int to) {
    if (from < to) {
      resize(Math.max(size, position + to));
      System.arraycopy(source, from, bytes, (int) position + from, to - from);
    }
  }

  void resize(long newSize) {
    int wanted = Math.toIntExact(newSize);
    if (wanted > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(wanted, bytes.length * 2));
    } else if (wanted < size) {
      Arrays.fill(bytes, wanted, size, (byte) 0);
    }
    size = wanted;
  }

  byte[] read(long position, int length) {
    return Arrays.copyOfRange(
        bytes, (int) Math.min(position, size), (int) Math.min(position + length, size));
  }

  byte[] all() {
    return read(0, size);
  }

  void flip(int position, int mask) {
    if (position < size) {
      bytes[position] = (byte) (bytes[position] ^ mask);
    }
  }
}
