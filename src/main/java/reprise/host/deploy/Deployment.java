package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.util.EnumMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.host.Credentials;
import reprise.host.PrivateFiles;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/** A cluster folder with its settings and secrets read. */
public record Deployment(ClusterFolder folder, Settings settings, ClusterSecrets secrets) {
  private static final String STORE_USER = "reprise";

  public Cluster cluster() {
    var urls = new EnumMap<Node.Side, String>(Node.Side.class);
    settings.servers().keySet().forEach(side -> urls.put(side, login(side, 1).reveal()));
    var others = new TreeMap<Integer, String>();
    settings
        .otherTests()
        .keySet()
        .forEach(number -> others.put(number, login(Node.Side.TEST, number).reveal()));
    PostgresUrl control = settings.control();
    return new Cluster(
        secrets.clusterId(),
        folder.path(),
        settings.nodes(),
        secrets.password(),
        urls,
        others,
        control == null ? null : control.withPassword(secrets.controlPassword()).reveal(),
        settings.values() == Settings.Values.SHOWN,
        1,
        0);
  }

  /** {@code self} is null for a command. */
  public Credentials credentials(@Nullable Node self) {
    return new Credentials(secrets.secret(), cluster(), self);
  }

  /** What clients of a gateway connect to. */
  public PostgresUrl url(Node gateway) {
    return login(Objects.requireNonNull(gateway.side()), gateway.testDatabase())
        .through(gateway.data());
  }

  /** Writes a line for each gateway, in the format of PGPASSFILE. */
  public void writePasswordFile() {
    PrivateFiles.write(
        folder.passwordFile(),
        cluster().nodes(Node.Role.GATEWAY).stream().map(this::passwordLine).collect(joining()));
  }

  private String passwordLine(Node gateway) {
    PostgresUrl url = url(gateway);
    String user = url.user().isEmpty() ? "*" : escape(url.user());
    return "%s:%d:*:%s:%s\n"
        .formatted(escape(gateway.host()), gateway.data().port(), user, escape(url.password()));
  }

  private PostgresUrl login(Node.Side side, int testDatabase) {
    PostgresUrl other = settings.otherTests().get(testDatabase);
    if (other != null) {
      return other.withPassword(secrets.otherTestPasswords().getOrDefault(testDatabase, ""));
    }
    PostgresUrl server = settings.servers().get(side);
    return server == null
        ? new PostgresUrl(STORE_USER, secrets.password(), "", STORE_USER, "")
        : server.withPassword(secrets.serverPasswords().getOrDefault(side, ""));
  }

  private static String escape(String field) {
    return field.replace("\\", "\\\\").replace(":", "\\:");
  }
}
