package reprise.vault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Metrics;
import reprise.vault.Protocol.Change;
import reprise.vault.Protocol.Holding;
import reprise.vault.Protocol.Name;
import reprise.vault.Segment.Place;

/** One recorder's blobs and deletions, and the list of changes that its peers follow. */
final class BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(BlobStore.class);
  private static final String BLOBS = "blobs";
  private static final String DELETED = "deleted";
  private static final int MAX_FILE_NAME = 250;
  private static final long MAX_WRITING_BYTES = 256 << 20;
  private static final Duration REST_AFTER_DISK_ERROR = Duration.ofSeconds(1);
  private static final int DOUBTFUL_READS = 16;
  private static final byte[] NOTHING = new byte[0];

  /** {@code bytes} is empty unless the holding is good. */
  record Read(Holding holding, byte[] bytes) {}

  private record Writing(long hash, boolean durable, CompletableFuture<Done> done) {}

  final Inflow inflow = new Inflow();

  private final Env env;
  private final NavigableMap<String, Folder> folders = new TreeMap<>();
  private final Set<String> deleted = new TreeSet<>();
  private final Set<String> unsavedDeletions = new TreeSet<>();
  private final NavigableMap<Long, Change> changes = new TreeMap<>();
  private final Map<Name, Writing> writing = new HashMap<>();
  private final Set<Name> wanted = new LinkedHashSet<>();
  private long lastChange;
  private long writingBytes;
  private @Nullable Failure diskError;
  private long writtenBytes;
  private long readBytes;
  private long damagedCopies;

  BlobStore(Env env) {
    this.env = env;
    Metrics metrics = env.metrics();
    metrics.counter("recorder_written_bytes", "Bytes of blobs stored", () -> writtenBytes);
    metrics.counter("recorder_read_bytes", "Bytes of blobs read", () -> readBytes);
    metrics.counter("recorder_damaged_copies", "Copies found damaged", () -> damagedCopies);
    metrics.gauge("recorder_wanted_blobs", "Blobs with no good copy here", wanted::size);
  }

  CompletableFuture<Done> load() {
    for (String file : env.disk().list(DELETED)) {
      String name = URLDecoder.decode(file, UTF_8);
      deleted.add(name);
      changes.put(++lastChange, new Change(name, null));
    }
    return Futures.forEach(env.disk().list(BLOBS), 8, this::loadFolder);
  }

  private CompletableFuture<?> loadFolder(String file) {
    String name = URLDecoder.decode(file, UTF_8);
    if (deleted.contains(name)) {
      env.disk().delete(BLOBS + "/" + file);
      return Futures.done();
    }
    Folder folder = folder(name);
    return folder
        .load()
        .thenRun(
            () ->
                folder
                    .entries()
                    .forEach(
                        (key, entry) -> {
                          if (entry.durable) {
                            changes.put(++lastChange, new Change(name, key));
                          }
                          if (entry.place == null) {
                            wanted.add(new Name(name, key));
                          }
                        }));
  }

  /** Fails as unreachable if the disk is full, broken or too far behind. */
  CompletableFuture<Done> put(Name name, byte[] bytes, boolean durable) {
    if (deleted.contains(name.folder())) {
      return failedFuture(Protocol.deleted(name.folder()));
    }
    Folder.Entry entry = entry(name);
    if (entry != null && entry.doubtful) {
      return dispelDoubt(name).thenCompose(_ -> put(name, bytes, durable));
    }
    long hash = Hashes.of(bytes);
    Place held = entry == null ? null : entry.place;
    Writing earlier = writing.get(name);
    if ((held != null && held.hash() != hash) || (earlier != null && earlier.hash != hash)) {
      return failedFuture(
          Failure.failed(Failure.Code.OTHER_BYTES, name + " was written before with other bytes"));
    }
    if (held != null && (held.segment().durable || !durable)) {
      return Futures.done();
    }
    if (earlier != null) {
      return earlier.durable || !durable
          ? earlier.done
          : earlier.done.thenCompose(_ -> put(name, bytes, true));
    }
    if (diskError != null) {
      return failedFuture(diskError);
    }
    if (writingBytes > MAX_WRITING_BYTES) {
      return failedFuture(Failure.unreachable("its disk is too far behind"));
    }
    return write(name, bytes, hash, durable || (entry != null && entry.durable));
  }

  private CompletableFuture<Done> write(Name name, byte[] bytes, long hash, boolean durable) {
    Folder folder = folder(name.folder());
    int length = bytes.length;
    var done = new CompletableFuture<Done>();
    writing.put(name, new Writing(hash, durable, done));
    writingBytes += length;
    Futures.done()
        .thenCompose(_ -> folder.append(name.key(), bytes, hash, durable))
        .whenComplete(
            (place, error) -> {
              writing.remove(name);
              writingBytes -= length;
              if (deleted.contains(name.folder())) {
                done.completeExceptionally(Protocol.deleted(name.folder()));
              } else if (error != null) {
                done.completeExceptionally(diskFailed(error));
              } else {
                if (durable) {
                  announce(name);
                  wanted.remove(name);
                }
                folder.add(name.key(), place);
                writtenBytes += length;
                inflow.add(length, env.nanoTime());
                done.complete(Done.DONE);
              }
            });
    return done;
  }

  private Failure diskFailed(Throwable error) {
    if (diskError == null) {
      diskError = Failure.unreachable("cannot write to its disk: " + Failure.describe(error));
      LOG.warn("cannot write to the disk: {}", Failure.describe(error));
      env.schedule(REST_AFTER_DISK_ERROR, () -> diskError = null);
    }
    return diskError;
  }

  /** Of the copy that a read would get, or 0. */
  long size(Name name) {
    Folder.Entry entry = entry(name);
    return entry == null || entry.place == null ? 0 : entry.place.length();
  }

  CompletableFuture<Read> read(Name name) {
    return read(name, Place::read);
  }

  /** A read that also tells whether the copy would still be there after a restart. */
  CompletableFuture<Read> check(Name name) {
    return read(name, place -> place.readAfresh(name.key()));
  }

  private CompletableFuture<Read> read(
      Name name, Function<Place, CompletableFuture<Optional<byte[]>>> how) {
    Folder.Entry entry = entry(name);
    Place place = entry == null ? null : entry.place;
    if (place == null) {
      Holding none = deleted.contains(name.folder()) ? Holding.DELETED : Holding.ABSENT;
      Holding lacking = entry != null && entry.spoilt ? Holding.DAMAGED : Holding.UNCOPIED;
      return completedFuture(new Read(entry != null ? lacking : none, NOTHING));
    }
    return how.apply(place)
        .thenCompose(
            bytes -> {
              if (bytes.isPresent()) {
                readBytes += place.length();
                requireNonNull(entry).doubtful = false;
                return completedFuture(new Read(Holding.GOOD, bytes.get()));
              }
              lose(name, place);
              return read(name, how);
            });
  }

  private void lose(Name name, Place place) {
    Folder folder = folders.get(name.folder());
    if (folder != null) {
      LOG.warn("the copy of {} is damaged", name);
      damagedCopies++;
      folder.lose(name.key(), place);
      Folder.Entry entry = folder.entry(name.key());
      if (entry != null && entry.place == null) {
        wanted.add(name);
      }
    }
  }

  /** True if there is nothing to copy: the blob is durable here, or its folder is deleted. */
  boolean isSettled(Name name) {
    Folder.Entry entry = entry(name);
    return entry == null ? deleted.contains(name.folder()) : entry.durable && entry.place != null;
  }

  /** Notes that a durable blob exists, so that this recorder never calls it absent. */
  void want(Name name) {
    if (!isSettled(name)) {
      announce(name);
      folder(name.folder()).addWanted(name.key());
      wanted.add(name);
    }
  }

  /** Some blobs with no good copy here, taking turns. */
  List<Name> wanted(int limit) {
    List<Name> some = wanted.stream().limit(limit).toList();
    some.forEach(wanted::remove);
    wanted.addAll(some);
    return some;
  }

  boolean canWrite() {
    return diskError == null;
  }

  /** Frees the space first, so that it works on a full disk. False if it is not durable yet. */
  boolean delete(String name) {
    String file = fileName(name);
    Folder folder = folders.remove(name);
    if (deleted.add(name)) {
      unsavedDeletions.add(name);
      changes.values().removeIf(change -> change.folder().equals(name));
      changes.put(++lastChange, new Change(name, null));
      wanted.removeIf(blob -> blob.folder().equals(name));
    }
    try {
      if (folder != null) {
        folder.delete();
      }
      if (unsavedDeletions.contains(name)) {
        env.disk().open(DELETED + "/" + file).close();
        unsavedDeletions.remove(name);
      }
      return true;
    } catch (UncheckedIOException error) {
      LOG.debug("cannot save a deletion yet: {}", error.getMessage());
      return false;
    }
  }

  void retryDeletions() {
    List.copyOf(unsavedDeletions).forEach(this::delete);
  }

  boolean isDeleted(String folder) {
    return deleted.contains(folder);
  }

  /** Reads doubtful copies first, so that a torn one is not listed. */
  CompletableFuture<List<String>> keys(String folder, String prefix) {
    Folder found = folders.get(folder);
    if (found == null) {
      return completedFuture(List.of());
    }
    return Futures.forEach(
            found.doubtfulKeys(prefix), DOUBTFUL_READS, key -> dispelDoubt(new Name(folder, key)))
        .thenApply(_ -> found.keys(prefix));
  }

  private CompletableFuture<?> dispelDoubt(Name name) {
    Folder.Entry entry = entry(name);
    return entry != null && entry.doubtful ? read(name) : Futures.done();
  }

  List<String> folders(String prefix) {
    return folders.entrySet().stream()
        .filter(
            folder -> folder.getKey().startsWith(prefix) && !folder.getValue().entries().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  List<String> deletedFolders(String prefix) {
    return deleted.stream().filter(name -> name.startsWith(prefix)).toList();
  }

  long lastChange() {
    return lastChange;
  }

  /** Changes by their positions, which start afresh with each incarnation. */
  SortedMap<Long, Change> changesAfter(long position) {
    return Collections.unmodifiableSortedMap(changes.tailMap(position, false));
  }

  private void announce(Name name) {
    Folder.Entry entry = entry(name);
    if (entry == null || !entry.durable) {
      changes.put(++lastChange, new Change(name.folder(), name.key()));
    }
  }

  private Folder.@Nullable Entry entry(Name name) {
    Folder folder = folders.get(name.folder());
    return folder == null ? null : folder.entry(name.key());
  }

  private Folder folder(String name) {
    return folders.computeIfAbsent(name, _ -> new Folder(env, BLOBS + "/" + fileName(name)));
  }

  private static String fileName(String folder) {
    String file = URLEncoder.encode(folder, UTF_8);
    if (file.isEmpty() || file.startsWith(".") || file.length() > MAX_FILE_NAME) {
      throw Failure.badInput("'" + folder + "' cannot name a vault folder");
    }
    return file;
  }
}
