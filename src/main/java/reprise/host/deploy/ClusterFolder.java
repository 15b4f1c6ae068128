package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import reprise.host.PrivateFiles;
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
          "there is no %s: copy it from the cluster's other machines, or make it with `reprise certs`"
              .formatted(secretsFile()));
    }
    return new Deployment(this, settings, ClusterSecrets.read(secretsFile()));
  }

  public void create(Settings settings) {
    PrivateFiles.write(settingsFile(), settings.toToml());
  }

  /** Adds to the end of cluster.toml, so that its comments stay. */
  public void add(List<Node> nodes) {
    try {
      String tables = nodes.stream().map(NodeSettings::toToml).collect(joining());
      PrivateFiles.write(settingsFile(), Files.readString(settingsFile()) + tables);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Makes the secrets if there are none, and keeps the passwords of these URLs among them. */
  public void keepSecrets(Map<Node.Side, PostgresUrl> servers) {
    boolean exist = Files.exists(secretsFile());
    var old = exist ? ClusterSecrets.read(secretsFile()) : ClusterSecrets.generate();
    ClusterSecrets secrets = old.withPasswordsOf(servers);
    if (!exist || !secrets.equals(old)) {
      PrivateFiles.write(secretsFile(), secrets.toToml());
    }
  }
}
