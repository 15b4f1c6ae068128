package reprise.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.model.Hashes;

/** A node's folder, locked against other processes and stamped against other nodes and clusters. */
public final class NodeFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);

  /** A killed process takes a moment to let go. */
  public static final Duration LOCK_PATIENCE = Duration.ofSeconds(3);

  private static final String STAMP = "identity";
  private static final String OF_CLUSTER = " of cluster ";

  private final Path folder;
  private final PidLock lock;

  public NodeFolder(Path folder, String clusterId, String nodeName) {
    this.folder = folder;
    lock =
        PidLock.acquire(
            folder.resolve("lock"), LOCK_PATIENCE, folder + " is in use by another process");
    try {
      stamp("format 1: node " + nodeName + OF_CLUSTER + clusterId);
      PrivateFiles.createFolder(data());
      // The last process may have been killed between making a file and syncing its name.
      PrivateFiles.syncFolderOf(data());
      PrivateFiles.syncFolders(data());
    } catch (RuntimeException error) {
      lock.close();
      throw error;
    }
  }

  /** The ID of the cluster that a folder is stamped for, if its stamp is intact. */
  public static Optional<String> clusterIdOf(Path folder) {
    Path file = folder.resolve(STAMP);
    String found = Files.exists(file) ? read(file) : "";
    return found
        .lines()
        .findFirst()
        .filter(line -> found.equals(withChecksum(line)))
        .map(line -> line.substring(line.indexOf(OF_CLUSTER) + OF_CLUSTER.length()));
  }

  /** What the node's logic sees as its disk. */
  public Path data() {
    return folder.resolve("data");
  }

  @Override
  public void close() {
    lock.close();
  }

  private void stamp(String identity) {
    Path file = folder.resolve(STAMP);
    if (Files.exists(file)) {
      String found = read(file);
      if (found.equals(withChecksum(identity))) {
        return;
      }
      String other = found.lines().findFirst().orElse("");
      if (found.equals(withChecksum(other))) {
        throw Failure.badInput(
            "%s belongs to another node (%s), not to this one (%s)"
                .formatted(folder, other, identity));
      }
      LOG.warn("{} is damaged, and is written again", file);
    }
    PrivateFiles.write(file, withChecksum(identity));
  }

  private static String withChecksum(String line) {
    return line + "\n" + HexFormat.of().toHexDigits(Hashes.of(line)) + "\n";
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
