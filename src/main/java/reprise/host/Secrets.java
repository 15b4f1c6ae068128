package reprise.host;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Unguessable values. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** 128 random bits, as text that needs no quoting anywhere. */
  public static String token() {
    return HexFormat.of().formatHex(bytes(16));
  }

  static byte[] bytes(int count) {
    var bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
