package reprise.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Durable changes to files and folders that only their owner can read. */
public final class PrivateFiles {
  static final FileAttribute<?> OWNER_ONLY = permissions("rw-------");
  private static final FileAttribute<?> OWNER_ONLY_FOLDER = permissions("rwx------");

  private PrivateFiles() {}

  /** Creates a folder and those above it, if need be. */
  public static void createFolder(Path folder) {
    if (!Files.isDirectory(folder)) {
      createFolder(parent(folder));
      try {
        Files.createDirectories(folder, OWNER_ONLY_FOLDER);
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      syncCreated(folder);
    }
  }

  /** Creates or replaces a file atomically. */
  public static void write(Path file, String text) {
    createFolder(parent(file));
    try {
      Path draft = Files.createTempFile(parent(file), ".", ".draft", OWNER_ONLY);
      try (var channel = FileChannel.open(draft, WRITE)) {
        Files.writeString(draft, text);
        channel.force(true);
        Files.move(draft, file, ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    syncFolderOf(file);
  }

  /** Deletes a file or a whole folder, if it exists. */
  public static void delete(Path path) {
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> tree = Files.walk(path)) {
        for (Path entry : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(entry);
        }
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      syncFolderOf(path);
    }
  }

  /** Makes every name in a folder's tree durable, but for others' folders, such as lost+found. */
  static void syncFolders(Path root) {
    syncFolder(root);
    try (Stream<Path> entries = Files.list(root)) {
      entries
          .filter(it -> Files.isDirectory(it, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(it))
          .forEach(PrivateFiles::syncFolders);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Makes a new name durable, or else removes it, so that the next try does not skip the sync. */
  static void syncCreated(Path path) {
    try {
      syncFolderOf(path);
    } catch (UncheckedIOException error) {
      try {
        Files.delete(path);
      } catch (IOException also) {
        error.addSuppressed(also);
      }
      throw error;
    }
  }

  public static void syncFolderOf(Path path) {
    syncFolder(parent(path));
  }

  private static void syncFolder(Path folder) {
    try (var channel = FileChannel.open(folder)) {
      channel.force(true);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  private static FileAttribute<?> permissions(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }
}
