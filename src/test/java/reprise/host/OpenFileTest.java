package reprise.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.host.TestHosts.on;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFileTest {
  @AutoClose private final TestHosts hosts = new TestHosts();
  @TempDir private Path folder;

  @Test
  void whatAFailedSyncLostIsWrittenByTheNextProcess() throws IOException {
    Host host = hosts.host(folder, "secret", hosts.node("127.0.0.1", 0));
    var loop = (Loop) host.startLoop("test");
    var cache = new PageCache();
    var first = new OpenFile(loop, host, cache);
    on(loop, () -> first.write(0, new byte[] {1, 2}).thenCompose(_ -> first.sync()));

    cache.failing = true;
    assertThatThrownBy(
            () -> on(loop, () -> first.write(2, new byte[] {3, 4}).thenCompose(_ -> first.sync())))
        .hasRootCauseMessage("Input/output error");
    cache.failing = false;
    assertThatThrownBy(() -> on(loop, first::sync)).hasRootCauseMessage("Input/output error");

    on(loop, new OpenFile(loop, host, cache)::sync);
    assertThat(cache.disk).containsExactly(1, 2, 3, 4);
  }

  /** A file as Linux keeps it: bytes whose write-back failed stay cached, and count as clean. */
  private static final class PageCache extends FileChannel {
    final byte[] disk = new byte[4];
    volatile boolean failing;
    private final byte[] cached = new byte[4];
    private final BitSet dirty = new BitSet();
    private int size;

    @Override
    public int write(ByteBuffer source, long position) {
      int length = source.remaining();
      source.get(cached, (int) position, length);
      dirty.set((int) position, (int) position + length);
      size = Math.max(size, (int) position + length);
      return length;
    }

    @Override
    public int read(ByteBuffer target, long position) {
      int length = target.remaining();
      target.put(cached, (int) position, length);
      return length;
    }

    @Override
    public void force(boolean metadata) throws IOException {
      dirty.stream().filter(_ -> !failing).forEach(at -> disk[at] = cached[at]);
      dirty.clear();
      if (failing) {
        throw new IOException("Input/output error");
      }
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    protected void implCloseChannel() {}

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long newSize) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long length, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long position, long length, boolean shared) {
      throw new UnsupportedOperationException();
    }
  }
}
