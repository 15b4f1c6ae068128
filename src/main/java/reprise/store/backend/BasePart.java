package reprise.store.backend;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.store.kv.Codecs;
import reprise.store.kv.Row;

/**
 * Some of a capture's base. Stored as a version byte, the plain size and one zstd frame, which
 * holds runs of rows: a table's name, a count, and each key and value. A part loads on its own.
 */
record BasePart(List<Rows> runs) {
  /** No table can have this name. Its one row holds each sequence's last value. */
  static final String SEQUENCES = "\0sequences";

  private static final int VERSION = 1;
  private static final int LEVEL = 1;

  /** Neighbouring rows of one table. */
  record Rows(String table, List<Row> rows) {
    static Rows ofSequences(Map<String, Long> last) {
      return new Rows(SEQUENCES, List.of(new Row(new byte[0], Codecs.SEQUENCES.encode(last))));
    }

    Map<String, Long> asSequences() {
      return Codecs.SEQUENCES.decode(rows.getFirst().value());
    }

    long bytes() {
      long bytes = 0;
      for (Row row : rows) {
        bytes += row.key().length + row.value().length + 2;
      }
      return bytes;
    }
  }

  byte[] encode() {
    var plain = new ByteWriter(Math.toIntExact(runs.stream().mapToLong(Rows::bytes).sum()) + 1024);
    for (Rows run : runs) {
      plain.string(run.table).varint(run.rows.size());
      run.rows.forEach(row -> plain.bytes(row.key()).bytes(row.value()));
    }
    return new ByteWriter()
        .int8(VERSION)
        .varint(plain.size())
        .raw(Zstd.compress(plain.toArray(), LEVEL))
        .toArray();
  }

  static BasePart decode(byte[] stored) {
    var header = new ByteReader(stored);
    int version = header.int8();
    if (version != VERSION) {
      throw Failure.refused(
          "the capture's base has format version "
              + version
              + ", and this release reads "
              + VERSION);
    }
    int size = header.smallVarint();
    ByteReader in;
    try {
      in = new ByteReader(Zstd.decompress(header.raw(header.remaining()), size));
    } catch (ZstdException damage) {
      throw Failure.refused("the capture's base is damaged: " + damage.getMessage());
    }
    var runs = new ArrayList<Rows>();
    while (in.hasMore()) {
      runs.add(new Rows(in.string(), in.list(Codecs.ROW)));
    }
    return new BasePart(runs);
  }
}
