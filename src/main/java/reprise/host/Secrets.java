package reprise.host;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Unguessable values. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** 128 random bits, as text that needs no quoting anywhere. */
  public static String token() {
    return HexFormat.of().formatHex(bytes(16));
  }

  /** Node logic draws SCRAM nonces and cancel keys from its loop's generator. */
  static RandomGenerator generator() {
    return RANDOM;
  }

  static byte[] bytes(int count) {
    var bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
