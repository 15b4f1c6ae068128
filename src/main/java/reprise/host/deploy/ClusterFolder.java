package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.host.NodeFolder;
import reprise.host.PrivateFiles;
import reprise.host.Secrets;
import reprise.model.Failure;
import reprise.runtime.Node;

/** The folder that {@code --cluster} names, and the files in it. */
public record ClusterFolder(Path path) {
  public ClusterFolder {
    path = path.toAbsolutePath().normalize();
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw Failure.badInput(path + " is not a folder: --cluster names the one with cluster.toml");
    }
  }

  public Path settingsFile() {
    return path.resolve("cluster.toml");
  }

  public Path secretsFile() {
    return path.resolve("secrets.toml");
  }

  public Path passwordFile() {
    return path.resolve("pgpass");
  }

  public Path nodeFolder(NodeSettings entry) {
    return path.resolve(entry.dir().orElse("nodes/" + entry.node().name()));
  }

  public Path logFile(Node node) {
    return path.resolve("logs", node.name() + ".log");
  }

  public PidFiles pidFiles() {
    return new PidFiles(path.resolve("run"));
  }

  /** Held while {@code reprise up} changes the settings and starts nodes. */
  public Path changeLock() {
    return path.resolve("run", "lock");
  }

  /** Also true if the folder may not be read, so that reading names the real cause. */
  public boolean hasSettings() {
    return !Files.notExists(settingsFile());
  }

  /**
   * What root wrote in another user's cluster, that user's nodes could not read. No one else can
   * read its secrets, and so get that far.
   */
  public ClusterFolder forWriting() {
    Path owned = Files.exists(secretsFile()) ? secretsFile() : path;
    try {
      if (System.getProperty("user.name").equals("root")
          && Files.exists(owned)
          && !Files.getAttribute(owned, "unix:uid").equals(0)) {
        throw Failure.badInput(
            "%s belongs to %s, who could not read root's files: run this command as that user"
                .formatted(owned, Files.getOwner(owned).getName()));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return this;
  }

  public Settings settings() {
    if (!hasSettings()) {
      throw Failure.badInput(
          "there is no " + settingsFile() + ": run `reprise up`, or name a cluster with --cluster");
    }
    return Settings.read(settingsFile());
  }

  public Deployment load() {
    Settings settings = settings();
    if (!Files.exists(secretsFile())) {
      throw Failure.badInput(
          "there is no %s: copy it from a backup or the cluster's other machines, or make it with `reprise certs`"
              .formatted(secretsFile()));
    }
    return new Deployment(this, settings, ClusterSecrets.read(secretsFile()));
  }

  public void create(Settings settings) {
    PrivateFiles.write(settingsFile(), settings.toToml());
  }

  /** Adds to the end of cluster.toml, so that its comments stay. */
  public void add(List<Node> nodes) {
    rewriteSettings(text -> text + nodes.stream().map(NodeSettings::toToml).collect(joining()));
  }

  /** Changes one line of cluster.toml. The old server's password is not kept for the new one. */
  void replaceTestServer(PostgresUrl url) {
    PrivateFiles.write(secretsFile(), load().secrets().withoutPasswordOf(Node.Side.TEST).toToml());
    setServer(TomlTable.spelling(Node.Side.TEST), url);
  }

  /** Adds or replaces the control server, with the URL's password. */
  public void setControlServer(PostgresUrl url) {
    PrivateFiles.write(
        secretsFile(), load().secrets().withControlPassword(url.password()).toToml());
    setServer(Settings.CONTROL, url);
  }

  /** Gives a test database after the first a server of its own, with the URL's password. */
  public void setOtherTestServer(int number, PostgresUrl url) {
    PrivateFiles.write(
        secretsFile(), load().secrets().withOtherTestPassword(number, url.password()).toToml());
    setServer("test" + number, url);
  }

  /** A new key goes to the top, where it is in no node's table. */
  private void setServer(String key, PostgresUrl url) {
    String line = TomlTable.line(key, url.toString());
    var old = Pattern.compile("(?m)^[ \\t]*([\"']?)" + key + "\\1[ \\t]*=[ \\t]*([\"']).*?\\2");
    rewriteSettings(
        text ->
            old.matcher(text).find()
                ? old.matcher(text).replaceFirst(Matcher.quoteReplacement(line.strip()))
                : line + text);
  }

  private void rewriteSettings(UnaryOperator<String> change) {
    try {
      PrivateFiles.write(
          settingsFile(),
          change.apply(
              Files.readString(settingsFile()).replaceFirst(TomlTable.BYTE_ORDER_MARK, "")));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** The cluster's ID on the folders of this machine's nodes, if any has run. */
  Optional<String> stampedId() {
    return !hasSettings()
        ? Optional.empty()
        : settings().entries().stream()
            .flatMap(entry -> NodeFolder.clusterIdOf(nodeFolder(entry)).stream())
            .findFirst();
  }

  /** Makes the secrets if there are none, and keeps the passwords of these URLs among them. */
  public void keepSecrets(Map<Node.Side, PostgresUrl> servers) {
    boolean exist = Files.exists(secretsFile());
    var old =
        exist
            ? ClusterSecrets.read(secretsFile())
            : ClusterSecrets.generate(stampedId().orElseGet(Secrets::token));
    ClusterSecrets secrets = old.withPasswordsOf(servers);
    if (!exist || !secrets.equals(old)) {
      PrivateFiles.write(secretsFile(), secrets.toToml());
    }
  }
}
