package reprise.host;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import reprise.model.Failure;

/** A cluster's own certificate authority. */
public final class Authority {
  private static final X500Name NAME = new X500Name("CN=Reprise cluster authority");
  private static final String SIGNATURE = "SHA256withECDSA";
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
  private static final Duration HOST_LIFE = Duration.ofDays(5 * 365);

  /** Certificates are valid from this long ago, for machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private Authority() {}

  /** Gives each host a new certificate. An existing authority is kept, so old ones stay valid. */
  public static void issue(Certificates files, Collection<String> hosts) {
    try {
      boolean issuedBefore =
          Stream.concat(Stream.of(Certificates.AUTHORITY), hosts.stream())
              .flatMap(name -> Stream.of(files.certificate(name), files.key(name)))
              .anyMatch(Files::exists);
      PrivateKey authority = issuedBefore ? existing(files) : create(files);
      for (String host : hosts) {
        KeyPair keys = keysOf(files, host);
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        var name = new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
        var certificate =
            draft(new X500Name("O=Reprise node"), keys, HOST_LIFE)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name));
        save(files, host, keys, certificate, authority);
      }
    } catch (IOException | GeneralSecurityException | OperatorCreationException error) {
      throw Failure.failed("cannot make certificates: " + error);
    }
  }

  private static PrivateKey create(Certificates files)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    var certificate =
        draft(NAME, keys, AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    save(files, Certificates.AUTHORITY, keys, certificate, keys.getPrivate());
    return keys.getPrivate();
  }

  /** The authority's key, once it is known to be the one that the nodes trust. */
  private static PrivateKey existing(Certificates files)
      throws IOException, GeneralSecurityException {
    Path keyFile = files.key(Certificates.AUTHORITY);
    Path certificateFile = files.certificate(Certificates.AUTHORITY);
    PrivateKey key = readKey(keyFile);
    if (!Files.exists(certificateFile)) {
      throw Failure.badInput(
          "the authority's certificate is not in "
              + certificateFile
              + ": copy it from any node, or empty that folder to begin a new authority");
    }
    if (!isPair(new KeyPair(readPublicKey(certificateFile), key))) {
      throw Failure.badInput(keyFile + " is not the key of " + certificateFile);
    }
    return key;
  }

  /** A host keeps its key, so that its two files match wherever a renewal is cut off. */
  private static KeyPair keysOf(Certificates files, String host) throws GeneralSecurityException {
    try {
      var held = new KeyPair(readPublicKey(files.certificate(host)), readKey(files.key(host)));
      return isPair(held) ? held : newKeys();
    } catch (IOException | GeneralSecurityException | Failure _) {
      return newKeys();
    }
  }

  private static boolean isPair(KeyPair keys) throws GeneralSecurityException {
    var proof = Signature.getInstance(SIGNATURE);
    proof.initSign(keys.getPrivate());
    byte[] signed = proof.sign();
    proof.initVerify(keys.getPublic());
    return proof.verify(signed);
  }

  private static PublicKey readPublicKey(Path certificate)
      throws IOException, GeneralSecurityException {
    try (var in = Files.newInputStream(certificate)) {
      return CertificateFactory.getInstance("X.509").generateCertificate(in).getPublicKey();
    }
  }

  private static PrivateKey readKey(Path file) throws IOException {
    if (Files.exists(file)) {
      try (var parser = new PEMParser(Files.newBufferedReader(file))) {
        if (parser.readObject() instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        }
      }
    }
    throw Failure.badInput("the authority's key is not in " + file + ": run this where it is kept");
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(X500Name subject, KeyPair keys, Duration life) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        NAME,
        new BigInteger(1, Secrets.bytes(16)),
        Date.from(now.minus(BACKDATING)),
        Date.from(now.plus(life)),
        subject,
        keys.getPublic());
  }

  private static void save(
      Certificates files,
      String name,
      KeyPair keys,
      X509v3CertificateBuilder certificate,
      PrivateKey issuer)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder(SIGNATURE).build(issuer);
    PrivateFiles.write(files.key(name), pem(new JcaPKCS8Generator(keys.getPrivate(), null)));
    PrivateFiles.write(files.certificate(name), pem(certificate.build(signer)));
  }

  private static String pem(Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }
}
