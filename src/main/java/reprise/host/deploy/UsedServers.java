package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import reprise.host.PrivateFiles;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * The test and control servers that may hold copies of production, so that those can be dropped
 * after the cluster has moved on. The file has one URL a line, with its password.
 */
public record UsedServers(Cluster cluster) {
  public Path file() {
    return cluster.folder().resolve("used-servers");
  }

  /** Takes a whole URL, which replaces any other of that server. */
  public void note(String url) {
    change(all -> all.putAll(byServer(Stream.of(url))));
  }

  /** The whole URLs of the servers that the cluster has now, used or not. */
  public List<String> current() {
    return Stream.of(
            Stream.ofNullable(cluster.postgresUrls().get(Node.Side.TEST)),
            cluster.otherTestUrls().values().stream(),
            Stream.ofNullable(cluster.controlUrl()))
        .flatMap(urls -> urls)
        .toList();
  }

  /** The whole URLs of those that the cluster has used, and no longer has. */
  public List<String> former() {
    Map<String, String> all = read();
    all.keySet().removeAll(byServer(current().stream()).keySet());
    return List.copyOf(all.values());
  }

  /** Takes some of {@link #former}. */
  public void forget(List<String> urls) {
    change(all -> all.values().removeAll(urls));
  }

  private Map<String, String> read() {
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

  private Map<String, String> byServer(Stream<String> urls) {
    var all = new LinkedHashMap<String, String>();
    urls.forEach(url -> all.put(PostgresUrl.parse(url, "each line of " + file()).server(), url));
    return all;
  }

  /** Slices restore side by side. And root may replay in another user's cluster. */
  private void change(Consumer<Map<String, String>> edit) {
    synchronized (UsedServers.class) {
      Map<String, String> all = read();
      edit.accept(all);
      if (!all.equals(read())) {
        PrivateFiles.write(file(), all.values().stream().map(url -> url + "\n").collect(joining()));
        try {
          Files.setOwner(file(), Files.getOwner(new ClusterFolder(cluster.folder()).secretsFile()));
        } catch (IOException error) {
          throw new UncheckedIOException(error);
        }
      }
    }
  }
}
