package reprise.postgres.analysis.generated;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;

/**
 * Rows of text, found by a number that several may share. They lie in a mapped temporary file,
 * since a capture may have written millions in each of its tables. Several threads may read it.
 */
final class StoredRows {
  /** A row's number, its offset and its length. */
  private static final int ENTRY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** The rows, and after them their entries in order. */
  private final ByteBuffer bytes;

  private final int firstEntry;
  private final int count;

  static final class Builder {
    private final ByteWriter out = new ByteWriter();
    private final LongArrayList numbers = new LongArrayList();
    private final LongArrayList places = new LongArrayList();

    void add(long number, List<String> row) {
      long offset = out.size();
      out.list(row, Codec.STRING);
      numbers.add(number);
      places.add(offset << Integer.SIZE | (out.size() - offset));
    }

    StoredRows build() {
      int firstEntry = out.size();
      LongArrays.radixSort(numbers.elements(), places.elements(), 0, numbers.size());
      for (int i = 0; i < numbers.size(); i++) {
        out.int64(numbers.getLong(i)).int64(places.getLong(i));
      }
      return new StoredRows(
          numbers.isEmpty() ? ByteBuffer.allocate(0) : mapped(out), firstEntry, numbers.size());
    }
  }

  private StoredRows(ByteBuffer bytes, int firstEntry, int count) {
    this.bytes = bytes;
    this.firstEntry = firstEntry;
    this.count = count;
  }

  /** In the order in which they were added. */
  List<List<String>> withNumber(long number) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (bytes.getLong(entry(middle)) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    var rows = new ArrayList<List<String>>(1);
    for (int i = low; i < count && bytes.getLong(entry(i)) == number; i++) {
      long place = bytes.getLong(entry(i) + Long.BYTES);
      var row = new byte[(int) place];
      bytes.get((int) (place >>> Integer.SIZE), row);
      rows.add(new ByteReader(row).list(Codec.STRING));
    }
    return rows;
  }

  private int entry(int index) {
    return firstEntry + index * ENTRY_BYTES;
  }

  private static ByteBuffer mapped(ByteWriter out) {
    try (var file =
        FileChannel.open(
            Files.createTempFile("reprise-rows", null), READ, WRITE, DELETE_ON_CLOSE)) {
      for (var rest = ByteBuffer.wrap(out.array(), 0, out.size()); rest.hasRemaining(); ) {
        file.write(rest);
      }
      return file.map(FileChannel.MapMode.READ_ONLY, 0, out.size());
    } catch (IOException error) {
      throw Failure.failed("could not write a temporary file: " + error.getMessage());
    }
  }
}
