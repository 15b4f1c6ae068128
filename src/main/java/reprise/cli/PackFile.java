package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Arrays;
import org.bouncycastle.crypto.generators.SCrypt;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;

/**
 * The file around a packed capture. Its first line says whether it is encrypted. If so, a salt
 * follows, and then Tink's streaming AES-GCM under a key that scrypt makes of the passphrase.
 */
final class PackFile {
  static final String PASSPHRASE = "REPRISE_PASSPHRASE";
  static final String GARBLED =
      "the passphrase in "
          + PASSPHRASE
          + " has characters that this locale cannot read: set LC_ALL=C.UTF-8";

  private static final String START = "reprise capture ";
  private static final byte[] PLAIN = (START + "1 plain\n").getBytes(UTF_8);
  private static final byte[] ENCRYPTED = (START + "1 crypt\n").getBytes(UTF_8);
  private static final int SALT_BYTES = 32;
  private static final int KEY_BYTES = 32;
  private static final int SEGMENT_BYTES = 1 << 16;

  /** It takes 64 MB. */
  private static final int SCRYPT_COST = 1 << 16;

  private PackFile() {}

  /** Java reads each byte that is no character of the locale's as the same one. */
  static boolean isGarbled(String passphrase) {
    return passphrase.contains("\uFFFD");
  }

  /** With an empty passphrase it does not encrypt. */
  static DataOutputStream writing(OutputStream file, String passphrase) throws IOException {
    if (passphrase.isEmpty()) {
      file.write(PLAIN);
      return new DataOutputStream(new BufferedOutputStream(file));
    }
    var salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    file.write(ENCRYPTED);
    file.write(salt);
    try {
      return new DataOutputStream(cipher(passphrase, salt).newEncryptingStream(file, ENCRYPTED));
    } catch (GeneralSecurityException error) {
      throw new IOException(error);
    }
  }

  static DataInputStream reading(InputStream file, String passphrase) throws IOException {
    byte[] line = file.readNBytes(PLAIN.length);
    if (Arrays.equals(line, PLAIN)) {
      if (!passphrase.isEmpty()) {
        LoggerFactory.getLogger(PackFile.class)
            .warn("the file is not encrypted, so anyone may have made it");
      }
      return new DataInputStream(new BufferedInputStream(file));
    }
    if (!Arrays.equals(line, ENCRYPTED)) {
      throw Failure.refused("the file is no packed capture, or is from a later release");
    }
    if (passphrase.isEmpty()) {
      throw Failure.badInput("the file is encrypted: put its passphrase in " + PASSPHRASE);
    }
    try {
      var in =
          new BufferedInputStream(
              cipher(passphrase, file.readNBytes(SALT_BYTES)).newDecryptingStream(file, ENCRYPTED));
      // The first segment tries the key.
      in.mark(1);
      in.readNBytes(1);
      in.reset();
      return new DataInputStream(in);
    } catch (GeneralSecurityException | IOException notAuthentic) {
      throw Failure.refused(
          isGarbled(passphrase)
              ? GARBLED
              : "the passphrase in "
                  + PASSPHRASE
                  + " is wrong, or the file is damaged or cut short");
    }
  }

  private static AesGcmHkdfStreaming cipher(String passphrase, byte[] salt)
      throws GeneralSecurityException {
    byte[] text = Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(UTF_8);
    byte[] key = SCrypt.generate(text, salt, SCRYPT_COST, 8, 2, KEY_BYTES);
    return new AesGcmHkdfStreaming(key, "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
  }
}
