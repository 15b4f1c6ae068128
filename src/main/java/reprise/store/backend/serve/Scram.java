package reprise.store.backend.serve;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * The server's side of SCRAM-SHA-256, for one password. Malformed input throws a {@link Failure}.
 */
final class Scram {
  static final String MECHANISM = "SCRAM-SHA-256";

  private static final int ITERATIONS = 4096;
  private static final int RANDOM_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("([ny],,)(n=[^,]*,r=([!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final RandomGenerator random;
  private final byte[] salt;
  private final byte[] storedKey;
  private final byte[] serverKey;

  Scram(String password, RandomGenerator random) {
    this.random = random;
    salt = randomBytes();
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATIONS);
    storedKey =
        ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted));
    serverKey = ScramFunctions.serverKey(SCRAM_SHA_256, salted);
  }

  Exchange begin(String clientFirst) {
    return new Exchange(match(CLIENT_FIRST, clientFirst));
  }

  /** One client's attempt. */
  final class Exchange {
    final String serverFirst;

    private final String binding;
    private final String clientFirst;
    private final String nonce;

    private Exchange(Matcher first) {
      binding = base64(first.group(1).getBytes(UTF_8));
      clientFirst = first.group(2);
      nonce = first.group(3) + base64(randomBytes());
      serverFirst = "r=" + nonce + ",s=" + base64(salt) + ",i=" + ITERATIONS;
    }

    /** The server's final message, or null if the client does not know the password. */
    @Nullable String finish(String clientFinal) {
      Matcher last = match(CLIENT_FINAL, clientFinal);
      String signed = clientFirst + "," + serverFirst + "," + last.group(1);
      boolean proven =
          last.group(2).equals(binding)
              && last.group(3).equals(nonce)
              && ScramFunctions.verifyClientProof(
                  SCRAM_SHA_256, Base64.getDecoder().decode(last.group(4)), storedKey, signed);
      return proven
          ? "v=" + base64(ScramFunctions.serverSignature(SCRAM_SHA_256, serverKey, signed))
          : null;
    }
  }

  private static Matcher match(Pattern form, String message) {
    Matcher parts = form.matcher(message);
    if (!parts.matches()) {
      throw Failure.badInput("malformed SCRAM message");
    }
    return parts;
  }

  private byte[] randomBytes() {
    var bytes = new byte[RANDOM_BYTES];
    random.nextBytes(bytes);
    return bytes;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
