package reprise.host;

import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Address;
import reprise.runtime.Env;

/** What the event loops of one process share: threads, credentials, the data folder and metrics. */
public final class Host implements AutoCloseable {
  private static final int DISK_THREADS = 16;

  /** Offloaded work may block, so even a small machine gets this many threads for it. */
  private static final int LEAST_WORKERS = 8;

  static {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  final Path dataFolder;
  private final @Nullable Object dataFolderKey;
  final Credentials credentials;
  final Duration polling;
  final Figures figures = new Figures();
  final ForkJoinPool workers =
      pool("worker", Math.max(LEAST_WORKERS, Runtime.getRuntime().availableProcessors()));
  final ForkJoinPool diskReaders = pool("disk-read", DISK_THREADS);
  final ForkJoinPool diskWriters = pool("disk-write", DISK_THREADS);
  private final List<Loop> loops = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> crashed = new CompletableFuture<>();
  private final CompletableFuture<Address> otherBuild = new CompletableFuture<>();

  /**
   * @param polling how long a busy loop polls for more input before it sleeps
   */
  public Host(Path dataFolder, Credentials credentials, Duration polling) {
    this.dataFolder = dataFolder;
    this.dataFolderKey = Files.isDirectory(dataFolder) ? keyOf(dataFolder) : null;
    this.credentials = credentials;
    this.polling = polling;
  }

  /** Starts a loop on a thread of its own. Other threads may only {@link Env#execute} on it. */
  public Env startLoop(String name) {
    var loop = new Loop(this, name);
    loops.add(loop);
    loop.start();
    return loop;
  }

  /** Completes with the first exception that escapes a task. From then on no loop runs logic. */
  public CompletableFuture<Throwable> crashed() {
    return crashed;
  }

  /** Completes with the first node that was called and is of another build. */
  public CompletableFuture<Address> otherBuild() {
    return otherBuild;
  }

  /** Stops the loops and closes their sockets. */
  @Override
  public void close() {
    loops.forEach(Loop::stop);
    loops.forEach(Loop::awaitStopped);
    List.of(workers, diskReaders, diskWriters).forEach(ForkJoinPool::shutdown);
  }

  /**
   * Fails as a broken disk would, unless the data folder's path still leads to the folder that was
   * there at the start. What is written elsewhere, or to a deleted folder, is gone at the next.
   */
  void requireSameFolder() {
    if (dataFolderKey != null
        && !(Files.isDirectory(dataFolder) && dataFolderKey.equals(keyOf(dataFolder)))) {
      String why = dataFolder + " has been moved, deleted or replaced since the node started";
      throw new UncheckedIOException(why, new IOException(why));
    }
  }

  private static @Nullable Object keyOf(Path folder) {
    try {
      return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Completes once every loop has taken a turn. */
  CompletableFuture<?> probeLoops() {
    return CompletableFuture.allOf(
        loops.stream()
            .map(loop -> CompletableFuture.supplyAsync(() -> Done.DONE, loop))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Threads start on demand, and the one that went idle last, whose caches are warm, goes first.
   */
  private ForkJoinPool pool(String name, int threads) {
    return new ForkJoinPool(
        threads,
        pool -> {
          var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(name);
          return thread;
        },
        (_, error) -> crashed.complete(error),
        true);
  }
}
