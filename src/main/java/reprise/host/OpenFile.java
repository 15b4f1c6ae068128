package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.runtime.Disk;

/** A real file. Its changes run one at a time on a disk thread, and its reads beside them. */
final class OpenFile implements Disk.File {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFile.class);

  /** Each thread keeps a native buffer as large as its largest transfer. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private static final long ALL_SYNCED = Long.MAX_VALUE;

  private interface Change {
    void apply() throws IOException;
  }

  private final Loop loop;
  private final Host host;
  private final FileChannel channel;
  private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queued = new AtomicInteger();

  /** The reads under way, and one more until the file is closed. */
  private final AtomicInteger users = new AtomicInteger(1);

  // The loop's own.
  private long size;
  private boolean closed;

  // The disk thread's own. An earlier process may have left unsynced data.
  private long unsyncedFrom;
  private @Nullable IOException failure;
  private final Polling polling;

  OpenFile(Loop loop, Host host, FileChannel channel) throws IOException {
    this.loop = loop;
    this.host = host;
    this.channel = channel;
    size = channel.size();
    polling = new Polling(host.polling);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public CompletableFuture<Done> write(long position, byte[] bytes) {
    if (bytes.length > 0) {
      size = Math.max(size, position + bytes.length);
    }
    return inOrder(
        () -> {
          unsyncedFrom = Math.min(unsyncedFrom, position);
          writeFully(position, bytes);
        });
  }

  private void writeFully(long position, byte[] bytes) throws IOException {
    for (int done = 0; done < bytes.length; ) {
      done += channel.write(part(bytes, done), position + done);
    }
  }

  @Override
  public CompletableFuture<Done> sync() {
    return inOrder(
        () -> {
          // The kernel reports a failed write-back once, and then calls the lost pages clean.
          if (failure != null) {
            throw failure;
          }
          if (unsyncedFrom != ALL_SYNCED) {
            force();
            unsyncedFrom = ALL_SYNCED;
          }
          host.requireSameFolder();
        });
  }

  private void force() throws IOException {
    try {
      channel.force(false);
    } catch (IOException error) {
      // The next process would read the lost pages from the cache, and its sync would skip them.
      for (long at = unsyncedFrom; at < channel.size(); at += TRANSFER_BYTES) {
        writeFully(at, readFully(at, TRANSFER_BYTES));
      }
      throw error;
    }
  }

  @Override
  public CompletableFuture<Done> truncate(long newSize) {
    size = Math.min(size, newSize);
    return inOrder(
        () -> {
          unsyncedFrom = Math.min(unsyncedFrom, newSize);
          channel.truncate(newSize);
        });
  }

  @Override
  public CompletableFuture<byte[]> read(long position, int length) {
    requireOpen();
    users.incrementAndGet();
    return loop.runOn(
        host.diskReaders,
        () -> {
          try {
            return readFully(position, length);
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          } finally {
            release();
          }
        });
  }

  private byte[] readFully(long position, int length) throws IOException {
    var bytes = new byte[Math.clamp(channel.size() - position, 0, length)];
    for (int done = 0; done < bytes.length; ) {
      int read = channel.read(part(bytes, done), position + done);
      if (read < 0) {
        return Arrays.copyOf(bytes, done);
      }
      done += read;
    }
    return bytes;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      enqueue(this::release);
    }
  }

  private void release() {
    if (users.decrementAndGet() == 0) {
      try {
        channel.close();
      } catch (IOException error) {
        LOG.warn("closing a file failed: {}", error.toString());
      }
    }
  }

  private CompletableFuture<Done> inOrder(Change change) {
    requireOpen();
    return loop.runOn(
        this::enqueue,
        () -> {
          try {
            change.apply();
            return Done.DONE;
          } catch (IOException error) {
            failure = error;
            throw new UncheckedIOException(error);
          }
        });
  }

  private void enqueue(Runnable change) {
    changes.add(change);
    if (queued.getAndIncrement() == 0) {
      host.diskWriters.execute(this::applyChanges);
    }
  }

  private void applyChanges() {
    do {
      long taken = System.nanoTime();
      changes.remove().run();
      // A log's next write follows its last sync closely, and a parked thread is slow to wake.
      for (polling.busy(taken); polling.isOn() && changes.isEmpty(); ) {
        polling.idle(System.nanoTime());
      }
    } while (queued.decrementAndGet() > 0);
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the file is closed");
    }
  }

  private static ByteBuffer part(byte[] bytes, int from) {
    return ByteBuffer.wrap(bytes, from, Math.min(bytes.length - from, TRANSFER_BYTES));
  }
}
