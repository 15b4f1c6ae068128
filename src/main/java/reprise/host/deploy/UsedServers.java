package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reprise.host.PrivateFiles;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * The test and control servers that may hold copies of production, so that those can be dropped
 * after the cluster has moved on. The file has one URL a line, with its password.
 */
public record UsedServers(Deployment deployment) {
  public Path file() {
    return deployment.folder().path().resolve("used-servers");
  }

  /** Adds those that the cluster has now. */
  public void note() {
    Map<String, PostgresUrl> all = read();
    all.putAll(current());
    write(all.values());
  }

  /** The whole URLs of those that the cluster no longer has. */
  public List<String> former() {
    Map<String, PostgresUrl> all = read();
    all.keySet().removeAll(current().keySet());
    return all.values().stream().map(PostgresUrl::reveal).toList();
  }

  /** Takes some of {@link #former}. */
  public void forget(List<String> urls) {
    write(read().values().stream().filter(url -> !urls.contains(url.reveal())).toList());
  }

  private Map<String, PostgresUrl> current() {
    Cluster cluster = deployment.cluster();
    return byServer(
        Stream.of(
                Stream.ofNullable(cluster.postgresUrls().get(Node.Side.TEST)),
                cluster.otherTestUrls().values().stream(),
                Stream.ofNullable(cluster.controlUrl()))
            .flatMap(urls -> urls));
  }

  private Map<String, PostgresUrl> read() {
    try {
      String text = Files.exists(file()) ? Files.readString(file()) : "";
      return byServer(
          text.replaceFirst(TomlTable.BYTE_ORDER_MARK, "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty()));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Map<String, PostgresUrl> byServer(Stream<String> urls) {
    var all = new LinkedHashMap<String, PostgresUrl>();
    urls.map(url -> PostgresUrl.parse(url, "each line of " + file()))
        .forEach(url -> all.put(url.server(), url));
    return all;
  }

  private void write(Collection<PostgresUrl> urls) {
    if (!List.copyOf(urls).equals(List.copyOf(read().values()))) {
      PrivateFiles.write(file(), urls.stream().map(url -> url.reveal() + "\n").collect(joining()));
    }
  }
}
