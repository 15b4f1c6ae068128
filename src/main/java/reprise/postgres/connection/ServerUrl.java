package reprise.postgres.connection;

import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * Where a PostgreSQL database is, and how Reprise logs in to it.
 *
 * @param address with several hosts, the first
 * @param sslMode as in libpq, but never {@code prefer}: by default TLS is off on loopback, and
 *     {@code verify-full} beyond it
 * @param rootCertificate the file that the {@code verify} modes trust, or empty for Java's roots
 * @param application what its sessions call themselves on the server
 * @param startup the settings with which a {@link Database} logs in, as in {@code PGOPTIONS}
 * @param hosts null unless it names several
 */
public record ServerUrl(
    Address address,
    String user,
    String password,
    String database,
    String sslMode,
    String rootCertificate,
    String application,
    String startup,
    @Nullable Hosts hosts) {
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

  /** That of a standby of this server, which has the same passwords. */
  public ServerUrl replica(String text) {
    return parse(PostgresUrl.parse(text, "a replica's URL").withPassword(password).reveal());
  }

  public static ServerUrl parse(String text) {
    PostgresUrl url = PostgresUrl.parseProduction(text, "a server's URL");
    Map<String, String> options = url.parameters();
    for (String name : options.keySet()) {
      if (!name.matches("user|sslmode|sslrootcert|target_session_attrs")) {
        throw Failure.badInput(
            "a URL that has the parameter "
                + name
                + ": Reprise knows user, password, sslmode, sslrootcert and target_session_attrs");
      }
    }
    List<Address> addresses =
        Stream.of(url.server().split(",", -1)).map(ServerUrl::addressOf).toList();
    Hosts.Wanted wanted =
        Hosts.Wanted.parse(options.getOrDefault("target_session_attrs", "primary"));
    String user =
        url.user().isEmpty()
            ? options.getOrDefault("user", System.getProperty("user.name"))
            : url.user();
    String roots = options.getOrDefault("sslrootcert", "");
    String sslMode = options.getOrDefault("sslmode", "prefer");
    if (sslMode.matches("prefer|allow")) {
      sslMode =
          addresses.stream().allMatch(it -> it.host().matches("localhost|127\\.[0-9.]+|::1"))
              ? "disable"
              : "verify-full";
    } else if (sslMode.equals("require") && !roots.isEmpty()) {
      sslMode = "verify-ca";
    } else if (!SSL_MODES.contains(sslMode)) {
      throw Failure.badInput("unknown sslmode in " + url);
    }
    var first =
        new ServerUrl(
            addresses.getFirst(),
            user,
            url.password(),
            url.database().isEmpty() ? user : url.database(),
            sslMode,
            roots.equals("system") ? "" : roots,
            APPLICATION,
            "",
            null);
    return addresses.size() == 1
        ? first
        : first.at(
            first.address,
            new Hosts(addresses.stream().map(it -> first.at(it, null)).toList(), wanted));
  }

  private static Address addressOf(String server) {
    int colon = server.endsWith("]") ? -1 : server.lastIndexOf(':');
    String host = (colon < 0 ? server : server.substring(0, colon)).replaceAll("[\\[\\]]", "");
    return new Address(host, colon < 0 ? 5432 : Integer.parseInt(server.substring(colon + 1)));
  }

  private ServerUrl at(Address server, @Nullable Hosts among) {
    return new ServerUrl(
        server, user, password, database, sslMode, rootCertificate, application, startup, among);
  }

  /** All that it names. */
  public List<Address> addresses() {
    return hosts == null
        ? List.of(address)
        : hosts.each().stream().map(ServerUrl::address).toList();
  }

  /** With only the host that is the primary now. Call it off the loop. */
  ServerUrl located() {
    try {
      return hosts == null ? this : at(hosts.choose().join(), null);
    } catch (CompletionException error) {
      throw Failure.expect(error).after(this + ": ");
    }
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
        address, user, password, name, sslMode, rootCertificate, application, startup, hosts);
  }

  public ServerUrl withApplication(String name) {
    return new ServerUrl(
        address, user, password, database, sslMode, rootCertificate, name, startup, hosts);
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
        "-c event_triggers=off",
        hosts);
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
    Address server = located().address;
    return Map.of(
        "PGHOST", server.host(),
        "PGPORT", Integer.toString(server.port()),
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
    return "postgresql://" + user + "@" + (hosts == null ? address : hosts) + "/" + database;
  }
}
