package reprise.postgres.connection;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import reprise.model.Failure;

/** The authorities that a server's certificate is checked against. */
final class Roots {
  private Roots() {}

  /** Trusts the certificates in a file, or Java's own roots if its name is empty. */
  static X509TrustManager trusting(String file) {
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(file.isEmpty() ? null : read(Path.of(file)));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException error) {
      throw Failure.badInput("cannot use sslrootcert " + file + ": " + error);
    }
  }

  /** Java's roots as a file for libpq, so that every connection trusts the same authorities. */
  static String javaRootsFile() {
    try {
      var text = new StringBuilder();
      for (X509Certificate root : trusting("").getAcceptedIssuers()) {
        text.append("-----BEGIN CERTIFICATE-----\n")
            .append(Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(root.getEncoded()))
            .append("\n-----END CERTIFICATE-----\n");
      }
      Path file = Files.createTempFile("reprise-roots", ".crt");
      file.toFile().deleteOnExit();
      return Files.writeString(file, text).toString();
    } catch (IOException | GeneralSecurityException error) {
      throw Failure.failed("cannot hand the trusted roots to PostgreSQL's programs: " + error);
    }
  }

  private static KeyStore read(Path file) throws IOException, GeneralSecurityException {
    KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
    roots.load(null, null);
    try (InputStream in = Files.newInputStream(file)) {
      for (var root : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        roots.setCertificateEntry("root" + roots.size(), root);
      }
    }
    return roots;
  }
}
