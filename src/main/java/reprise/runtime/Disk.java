package reprise.runtime;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/**
 * A node's data folder. Names are relative paths with {@code /}. Creating, renaming and deleting
 * block briefly, are durable on return, and throw {@link java.io.UncheckedIOException}.
 */
public interface Disk {
  /** Opens a file, and creates it and its folders if need be, for the owner alone. */
  File open(String name);

  /** The names directly inside a folder, sorted. Empty if there is no such folder. */
  List<String> list(String folder);

  /** When a file was made. A copy has a later time, if the file system keeps such times. */
  Instant created(String name);

  /** What its file system has left for this user. */
  long freeBytes();

  /** Atomic, and replaces the target. */
  void rename(String from, String to);

  /** Deletes a file or a whole folder, if it exists. */
  void delete(String name);

  /**
   * An open file. Writes, syncs and truncations take effect and complete in the order of the calls,
   * and a read sees every completed write. A crash may drop or tear whatever was not synced. After
   * a failed write or sync, later syncs fail too.
   */
  interface File {
    /** The size once all calls so far have completed. */
    long size();

    /** The array must not change until the write completes. */
    CompletableFuture<Done> write(long position, byte[] bytes);

    CompletableFuture<Done> sync();

    /** Returns fewer bytes only at the end of the file. */
    CompletableFuture<byte[]> read(long position, int length);

    CompletableFuture<Done> truncate(long size);

    /** Closes the file after the calls so far. */
    void close();
  }
}
