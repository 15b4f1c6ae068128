package reprise.postgres.connection;

import java.security.cert.CertificateException;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * Where a PostgreSQL database is, and how Reprise logs in to it.
 *
 * @param sslMode as in libpq, but never {@code prefer}: by default TLS is off on loopback, and
 *     {@code verify-full} beyond it
 * @param rootCertificate the file that the {@code verify} modes trust, or empty for Java's roots
 * @param application what its sessions call themselves on the server
 * @param startup the settings with which a {@link Database} logs in, as in {@code PGOPTIONS}
 */
public record ServerUrl(
    Address address,
    String user,
    String password,
    String database,
    String sslMode,
    String rootCertificate,
    String application,
    String startup) {
  /** How the name of each of Reprise's own sessions begins. */
  public static final String APPLICATION = "reprise";

  static final String WITHOUT_TLS =
      ": turn it on there, or add sslmode=disable to the URL if the network is trusted";

  private static final String UNVERIFIED =
      ": the server's certificate could not be verified. Add sslrootcert=FILE to the URL, with the"
          + " full path of its authority's certificate, and use a host name that it lists."
          + " sslmode=verify-ca skips the check of the name, and sslmode=require both";
  private static final Set<String> SSL_MODES =
      Set.of("disable", "require", "verify-ca", "verify-full");

  public static ServerUrl of(Cluster cluster, Node.Side side) {
    cluster.require(side);
    return parse(cluster.postgresUrl(side));
  }

  /** Empty if the cluster has only the other side. */
  public static Optional<ServerUrl> find(Cluster cluster, Node.Side side) {
    return cluster.has(side) ? Optional.of(of(cluster, side)) : Optional.empty();
  }

  public static ServerUrl parse(String text) {
    PostgresUrl url = PostgresUrl.parse(text, "a server's URL");
    Map<String, String> options = url.parameters();
    for (String name : options.keySet()) {
      if (!name.matches("user|sslmode|sslrootcert")) {
        throw Failure.badInput(
            "a URL that has the parameter "
                + name
                + ": Reprise knows user, password, sslmode and sslrootcert");
      }
    }
    int colon = url.server().endsWith("]") ? -1 : url.server().lastIndexOf(':');
    String host =
        (colon < 0 ? url.server() : url.server().substring(0, colon)).replaceAll("[\\[\\]]", "");
    String user =
        url.user().isEmpty()
            ? options.getOrDefault("user", System.getProperty("user.name"))
            : url.user();
    String roots = options.getOrDefault("sslrootcert", "");
    String sslMode = options.getOrDefault("sslmode", "prefer");
    if (sslMode.matches("prefer|allow")) {
      sslMode = host.matches("localhost|127\\.[0-9.]+|::1") ? "disable" : "verify-full";
    } else if (sslMode.equals("require") && !roots.isEmpty()) {
      sslMode = "verify-ca";
    } else if (!SSL_MODES.contains(sslMode)) {
      throw Failure.badInput("unknown sslmode in " + url);
    }
    return new ServerUrl(
        new Address(host, colon < 0 ? 5432 : Integer.parseInt(url.server().substring(colon + 1))),
        user,
        url.password(),
        url.database().isEmpty() ? user : url.database(),
        sslMode,
        roots.equals("system") ? "" : roots,
        APPLICATION,
        "");
  }

  /** An error's own words, and what to put in the URL if TLS is its cause. */
  static String explain(Throwable error) {
    String words = String.valueOf(Failure.unwrap(error).getMessage());
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return words + UNVERIFIED;
      }
    }
    // The driver tells these two by their words alone.
    if (words.contains("could not be verified by hostnameverifier")) {
      return "the host's name is not in the certificate" + UNVERIFIED;
    }
    return words.contains("does not support SSL") ? "the server has no TLS" + WITHOUT_TLS : words;
  }

  /** How the name of each session that works on the capture in this folder begins. */
  public static String applicationOf(String folder) {
    return APPLICATION + " " + folder.substring(folder.lastIndexOf('/') + 1) + " ";
  }

  /** Only the sessions that work on a capture have more than {@link #APPLICATION} as their name. */
  boolean isOfACapture() {
    return application.startsWith(APPLICATION + " ");
  }

  public ServerUrl withDatabase(String name) {
    return new ServerUrl(
        address, user, password, name, sslMode, rootCertificate, application, startup);
  }

  public ServerUrl withApplication(String name) {
    return new ServerUrl(
        address, user, password, database, sslMode, rootCertificate, name, startup);
  }

  /** That takes a superuser, and version 17. */
  public ServerUrl withoutEventTriggers() {
    return new ServerUrl(
        address,
        user,
        password,
        database,
        sslMode,
        rootCertificate,
        application,
        "-c event_triggers=off");
  }

  public boolean usesTls() {
    return !sslMode.equals("disable");
  }

  boolean verifies() {
    return sslMode.startsWith("verify");
  }

  Properties driverProperties() {
    var properties = new Properties();
    properties.put("user", user);
    properties.put("password", password);
    properties.put("sslmode", sslMode);
    properties.put("ApplicationName", application);
    properties.put("tcpKeepAlive", "true");
    if (!startup.isEmpty()) {
      properties.put("options", startup);
    }
    if (rootCertificate.isEmpty() && verifies()) {
      properties.put("sslfactory", DefaultJavaSSLFactory.class.getName());
    } else if (!rootCertificate.isEmpty()) {
      properties.put("sslrootcert", rootCertificate);
    }
    return properties;
  }

  /** For PostgreSQL's own programs, which keeps the password out of the process list. */
  public Map<String, String> environment() {
    return Map.of(
        "PGHOST", address.host(),
        "PGPORT", Integer.toString(address.port()),
        "PGUSER", user,
        "PGPASSWORD", password,
        "PGDATABASE", database,
        "PGSSLMODE", sslMode,
        "PGSSLROOTCERT",
            verifies() && rootCertificate.isEmpty() ? Roots.javaRootsFile() : rootCertificate,
        "PGAPPNAME", application);
  }

  /** Leaves the password out. */
  @Override
  public String toString() {
    return "postgresql://" + user + "@" + address + "/" + database;
  }
}
