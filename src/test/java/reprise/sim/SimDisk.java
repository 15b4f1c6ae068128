package reprise.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reprise.runtime.Disk;

/** A machine's disk, and the faults that a test can give it. */
public final class SimDisk {
  /** A copy of a whole disk. */
  public record Image(Map<String, byte[]> files, Set<String> folders) {}

  private final Simulation sim;
  private final TreeMap<String, Inode> files = new TreeMap<>();
  private final TreeSet<String> folders = new TreeSet<>();
  private SimProcess user;
  private boolean full;
  private long delayNanos;

  SimDisk(Simulation sim) {
    this.sim = sim;
  }

  /** While it is full, creating a file fails, and a write that grows one fails partway. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Adds about this much time to each read, write and sync. */
  public void setDelay(Duration delay) {
    delayNanos = delay.toNanos();
  }

  /** Every file's name, sorted. */
  public List<String> files() {
    return List.copyOf(files.keySet());
  }

  public byte[] contents(String name) {
    return files.get(name).cached.all();
  }

  public void flipByte(String name, int position) {
    files.get(name).flip(position, sim.random.nextInt(1, 256));
  }

  /** Damages a random byte of a random file among those chosen. False if they are all empty. */
  public boolean flipByte(Predicate<String> chosen) {
    List<String> names =
        files.keySet().stream().filter(chosen).filter(n -> files.get(n).cached.size() > 0).toList();
    if (names.isEmpty()) {
      return false;
    }
    String name = names.get(sim.random.nextInt(names.size()));
    flipByte(name, sim.random.nextInt(files.get(name).cached.size()));
    return true;
  }

  /** Damages about one file in three. It aims at data, and not at the zeros ahead of it. */
  public void flipWrittenBytes() {
    for (String file : files()) {
      byte[] contents = contents(file);
      int written = contents.length;
      while (written > 0 && contents[written - 1] == 0) {
        written--;
      }
      if (written > 0 && sim.random.nextInt(3) == 0) {
        flipByte(file, sim.random.nextInt(written));
      }
    }
  }

  public Image save() {
    return copy(inode -> inode.cached);
  }

  /** What would be left if a power loss dropped every unsynced write. */
  public Image saveSynced() {
    return copy(inode -> inode.durable);
  }

  private Image copy(Function<Inode, Contents> version) {
    var copies = new TreeMap<String, byte[]>();
    files.forEach((name, inode) -> copies.put(name, version.apply(inode).all()));
    return new Image(copies, new TreeSet<>(folders));
  }

  /** Kills the machine, and puts an old disk into it. */
  public void putBack(Image image) {
    wipe();
    image.files.forEach((name, bytes) -> files.put(name, new Inode(bytes)));
    folders.addAll(image.folders);
  }

  /** Kills the machine, and puts an empty disk into it. */
  public void wipe() {
    user.machine.kill();
    files.clear();
    folders.clear();
  }

  boolean isFull() {
    return full;
  }

  static UncheckedIOException noSpace() {
    return new UncheckedIOException(new IOException("No space left on device"));
  }

  long latency(long typicalNanos) {
    return sim.jitter(typicalNanos) + (delayNanos == 0 ? 0 : sim.random.nextLong(2 * delayNanos));
  }

  void processEnded() {
    files.values().forEach(inode -> inode.processEnded(sim.random));
  }

  void losePower() {
    files.values().forEach(inode -> inode.losePower(sim.random));
  }

  Disk seenBy(SimLoop loop) {
    user = loop.process;
    return new Folder(loop);
  }

  private Stream<String> under(String prefix) {
    String end = prefix + Character.MAX_VALUE;
    return Stream.concat(
        files.subMap(prefix, end).keySet().stream(), folders.subSet(prefix, end).stream());
  }

  private void createFoldersOf(String name) {
    for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
      folders.add(name.substring(0, slash));
    }
  }

  private final class Folder implements Disk {
    private final SimLoop loop;

    Folder(SimLoop loop) {
      this.loop = loop;
    }

    @Override
    public File open(String name) {
      if (!files.containsKey(name)) {
        if (full) {
          throw noSpace();
        }
        createFoldersOf(name);
        files.put(name, new Inode(new byte[0]));
      }
      return new SimFile(sim, loop, files.get(name));
    }

    @Override
    public List<String> list(String folder) {
      String prefix = folder.isEmpty() || folder.endsWith("/") ? folder : folder + "/";
      return under(prefix)
          .map(name -> name.substring(prefix.length()))
          .filter(name -> !name.contains("/"))
          .sorted()
          .toList();
    }

    @Override
    public long freeBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public void rename(String from, String to) {
      if (!files.containsKey(from) && !folders.contains(from)) {
        throw new UncheckedIOException(new NoSuchFileException(from));
      }
      createFoldersOf(to);
      for (String name : withContents(from)) {
        String moved = to + name.substring(from.length());
        if (folders.remove(name)) {
          folders.add(moved);
        } else {
          files.put(moved, files.remove(name));
        }
      }
    }

    @Override
    public Instant created(String name) {
      throw new UnsupportedOperationException("only gateways in front of PostgreSQL ask");
    }

    @Override
    public void delete(String name) {
      for (String doomed : withContents(name)) {
        files.remove(doomed);
        folders.remove(doomed);
      }
    }

    private List<String> withContents(String name) {
      return Stream.concat(Stream.of(name), under(name + "/")).toList();
    }
  }
}
