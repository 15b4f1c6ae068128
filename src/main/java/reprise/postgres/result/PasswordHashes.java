package reprise.postgres.result;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Masks the server's hashes of passwords in rows, as a pooler's look-up of a login returns them.
 */
final class PasswordHashes {
  private static final Pattern HASH =
      Pattern.compile(
          "SCRAM-SHA-256\\$\\d+:([\\w+/=]+\\$[\\w+/]{43}=:[\\w+/]{43}=)|md5([0-9a-f]{32})");

  private PasswordHashes() {}

  /** Keeps the length, and gives the same array if there is none. */
  static byte[] masked(byte[] rows) {
    String text = new String(rows, ISO_8859_1);
    if (!text.contains("SCRAM-") && !text.contains("md5")) {
      return rows;
    }
    byte[] masked = rows.clone();
    HASH.matcher(text)
        .results()
        .forEach(
            hash -> {
              int group = hash.group(1) == null ? 2 : 1;
              Arrays.fill(masked, hash.start(group), hash.end(group), (byte) 'x');
            });
    return masked;
  }
}
