package reprise.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash that stored formats rely on. It must never change. */
public final class Hashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Hashes() {}

  public static long of(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  public static long of(byte[] bytes) {
    return HASHER.hashBytesToLong(bytes);
  }

  /** For bytes that come in parts. It gives the hash of the whole. */
  public static HashStream64 stream() {
    return HASHER.hashStream();
  }

  public static long of(String text) {
    return of(text.getBytes(UTF_8));
  }

  public static long of(long first, long second) {
    return HASHER.hashLongLongToLong(first, second);
  }
}
