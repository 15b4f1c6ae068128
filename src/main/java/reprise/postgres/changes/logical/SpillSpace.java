package reprise.postgres.changes.logical;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import reprise.model.Failure;

/** Zeroed memory that takes no heap if it is large, since it then lies in a temporary file. */
public final class SpillSpace {
  private static final int MOST_BYTES_ON_HEAP = 256 << 10;

  private SpillSpace() {}

  public static MemorySegment allocate(long bytes) {
    if (bytes <= MOST_BYTES_ON_HEAP) {
      return MemorySegment.ofArray(new long[(int) bytes / Long.BYTES]);
    }
    try (var file =
        FileChannel.open(
            Files.createTempFile("reprise-rows", null), READ, WRITE, DELETE_ON_CLOSE)) {
      // A sparse file would meet a full disk as a fault in memory.
      var zeros = ByteBuffer.allocate(MOST_BYTES_ON_HEAP);
      while (file.position() < bytes) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
    } catch (IOException error) {
      throw Failure.failed("could not write a temporary file: " + error.getMessage());
    }
  }
}
