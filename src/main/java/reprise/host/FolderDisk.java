package reprise.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.runtime.Disk;

/** The data folder, as one loop sees it. */
final class FolderDisk implements Disk {
  private final Loop loop;
  private final Host host;

  FolderDisk(Loop loop, Host host) {
    this.loop = loop;
    this.host = host;
  }

  @Override
  public File open(String name) {
    Path path = resolve(name);
    PrivateFiles.createFolder(PrivateFiles.parent(path));
    try {
      if (!Files.exists(path)) {
        PrivateFiles.syncCreated(Files.createFile(path, PrivateFiles.OWNER_ONLY));
      }
      return new OpenFile(loop, host, FileChannel.open(path, READ, WRITE));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public List<String> list(String folder) {
    Path path = resolve(folder);
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public Instant created(String name) {
    try {
      return Files.readAttributes(resolve(name), BasicFileAttributes.class)
          .creationTime()
          .toInstant();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public long freeBytes() {
    return resolve("").toFile().getUsableSpace();
  }

  @Override
  public void rename(String from, String to) {
    Path source = resolve(from);
    Path target = resolve(to);
    PrivateFiles.createFolder(PrivateFiles.parent(target));
    try {
      Files.move(source, target, ATOMIC_MOVE);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    PrivateFiles.syncFolderOf(target);
    if (!PrivateFiles.parent(source).equals(PrivateFiles.parent(target))) {
      PrivateFiles.syncFolderOf(source);
    }
  }

  @Override
  public void delete(String name) {
    PrivateFiles.delete(resolve(name));
  }

  private Path resolve(String name) {
    host.requireSameFolder();
    Path root = host.dataFolder.toAbsolutePath().normalize();
    Path path = root.resolve(name).normalize();
    if (!path.startsWith(root)) {
      throw Failure.badInput("the name " + name + " leads out of the data folder");
    }
    return path;
  }
}
