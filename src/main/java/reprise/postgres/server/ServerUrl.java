package reprise.postgres.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * Where a PostgreSQL database is, and how Reprise logs in to it.
 *
 * @param sslMode as in libpq, but never {@code prefer}: by default TLS is off on loopback, and
 *     required beyond it
 * @param rootCertificate the file that the {@code verify} modes trust, or empty for Java's roots
 */
public record ServerUrl(
    Address address,
    String user,
    String password,
    String database,
    String sslMode,
    String rootCertificate) {
  /** What Reprise's own connections call themselves. */
  public static final String APPLICATION = "reprise";

  private static final Set<String> SSL_MODES =
      Set.of("disable", "require", "verify-ca", "verify-full");

  public static ServerUrl of(Cluster cluster, Node.Side side) {
    return parse(Objects.requireNonNull(cluster.postgresUrls().get(side)));
  }

  public static ServerUrl parse(String url) {
    URI uri;
    try {
      uri = new URI(url);
    } catch (URISyntaxException malformed) {
      throw notAUrl();
    }
    if (uri.getHost() == null || !String.valueOf(uri.getScheme()).matches("postgres(ql)?")) {
      throw notAUrl();
    }
    var options = new HashMap<String, String>();
    String[] login = Objects.requireNonNullElse(uri.getRawUserInfo(), "").split(":", 2);
    options.put("user", login[0].isEmpty() ? System.getProperty("user.name") : decode(login[0]));
    options.put("password", login.length > 1 ? decode(login[1]) : "");
    for (String pair : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      options.put(decode(parts[0]), parts.length > 1 ? decode(parts[1]) : "");
    }
    String user = options.getOrDefault("user", "");
    String host = uri.getHost().replaceAll("[\\[\\]]", "");
    String sslMode = options.getOrDefault("sslmode", "prefer");
    if (sslMode.matches("prefer|allow")) {
      sslMode = host.matches("localhost|127\\.[0-9.]+|::1") ? "disable" : "require";
    } else if (!SSL_MODES.contains(sslMode)) {
      throw Failure.badInput("unknown sslmode in a PostgreSQL URL: " + sslMode);
    }
    return new ServerUrl(
        new Address(host, uri.getPort() < 0 ? 5432 : uri.getPort()),
        user,
        options.getOrDefault("password", ""),
        uri.getPath().length() > 1 ? uri.getPath().substring(1) : user,
        sslMode,
        options.getOrDefault("sslrootcert", ""));
  }

  public ServerUrl withDatabase(String name) {
    return new ServerUrl(address, user, password, name, sslMode, rootCertificate);
  }

  public boolean usesTls() {
    return !sslMode.equals("disable");
  }

  Properties driverProperties() {
    var properties = new Properties();
    properties.put("user", user);
    properties.put("password", password);
    properties.put("sslmode", sslMode);
    properties.put("ApplicationName", APPLICATION);
    properties.put("tcpKeepAlive", "true");
    if (rootCertificate.isEmpty() && sslMode.startsWith("verify")) {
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
        "PGSSLROOTCERT", rootCertificate,
        "PGAPPNAME", APPLICATION);
  }

  /** Leaves the password out. */
  @Override
  public String toString() {
    return "postgresql://" + user + "@" + address + "/" + database;
  }

  private static String decode(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  private static Failure notAUrl() {
    return Failure.badInput(
        "a PostgreSQL URL has the form postgresql://USER:PASSWORD@HOST:PORT/DB");
  }
}
