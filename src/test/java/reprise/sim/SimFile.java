package reprise.sim;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Disk;

/** An open file. Each call takes effect when it completes. */
final class SimFile implements Disk.File {
  private static final long CACHE_NANOS = 20_000;
  private static final long SYNC_NANOS = 300_000;

  private final Simulation sim;
  private final SimLoop loop;
  private final SimDisk disk;
  private final Inode inode;
  private UncheckedIOException failure;
  private boolean closed;

  SimFile(Simulation sim, SimLoop loop, Inode inode) {
    this.sim = sim;
    this.loop = loop;
    this.disk = loop.process.machine.disk();
    this.inode = inode;
  }

  @Override
  public long size() {
    return inode.sizeAfterQueued;
  }

  @Override
  public CompletableFuture<Done> write(long position, byte[] bytes) {
    if (bytes.length > 0) {
      inode.sizeAfterQueued = Math.max(inode.sizeAfterQueued, position + bytes.length);
    }
    return inOrder(
        CACHE_NANOS,
        () -> {
          sim.trace(Hashes.of(bytes));
          if (disk.isFull() && bytes.length > 0 && position + bytes.length > inode.cached.size()) {
            inode.change(position, Arrays.copyOf(bytes, sim.random.nextInt(bytes.length)));
            failure = SimDisk.noSpace();
            throw failure;
          }
          inode.change(position, bytes.clone());
        });
  }

  @Override
  public CompletableFuture<Done> sync() {
    return inOrder(
        SYNC_NANOS,
        () -> {
          if (failure != null) {
            throw failure;
          }
          inode.sync();
        });
  }

  @Override
  public CompletableFuture<Done> truncate(long size) {
    inode.sizeAfterQueued = Math.min(inode.sizeAfterQueued, size);
    return inOrder(CACHE_NANOS, () -> inode.change(size, null));
  }

  @Override
  public CompletableFuture<byte[]> read(long position, int length) {
    requireOpen();
    var result = new CompletableFuture<byte[]>();
    byte[] bytes = inode.cached.read(position, length);
    sim.schedule(disk.latency(CACHE_NANOS), loop, () -> result.complete(bytes));
    return result;
  }

  @Override
  public void close() {
    closed = true;
  }

  private CompletableFuture<Done> inOrder(long typicalNanos, Runnable effect) {
    requireOpen();
    var result = new CompletableFuture<Done>();
    if (!loop.process.alive) {
      return result;
    }
    inode.queued.add(
        () -> {
          try {
            effect.run();
          } catch (UncheckedIOException error) {
            loop.execute(() -> result.completeExceptionally(error));
            return;
          }
          loop.execute(() -> result.complete(Done.DONE));
        });
    inode.lastDue = Math.max(inode.lastDue, sim.now() + disk.latency(typicalNanos));
    sim.schedule(inode.lastDue - sim.now(), loop, () -> inode.queued.remove().run());
    return result;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the file is closed");
    }
  }
}
