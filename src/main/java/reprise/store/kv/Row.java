package reprise.store.kv;

import java.util.Arrays;

/** A stored row. */
public record Row(byte[] key, byte[] value) {
  /** The lowest key above this one. */
  public static byte[] keyAfter(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
