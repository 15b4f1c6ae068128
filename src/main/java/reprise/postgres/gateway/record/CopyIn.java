package reprise.postgres.gateway.record;

import reprise.model.ByteWriter;
import reprise.pgwire.Frame;
import reprise.postgres.raw.CopyData;
import reprise.postgres.sql.text.CopiedTimes;

/** Records the data of one COPY FROM, of any size, in bounded memory. */
final class CopyIn {
  private static final int PIECE_BYTES = 2 << 20;

  private final Recording recording;
  private final String name;
  private final CopiedTimes times = new CopiedTimes();
  private ByteWriter piece = new ByteWriter();
  private int pieces;

  /** {@code name} is unique in the capture. */
  CopyIn(Recording recording, String name) {
    this.recording = recording;
    this.name = name;
  }

  void add(Frame data) {
    piece.raw(data.bytes(), data.bodyOffset(), data.bodyLength());
    times.add(data.bytes(), data.bodyOffset(), data.bodyLength());
    if (piece.size() >= PIECE_BYTES) {
      recording.store(CopyData.key(name, pieces++), piece);
      piece = new ByteWriter(PIECE_BYTES + data.bodyLength());
    }
  }

  byte[] finish() {
    return new CopyData(name, pieces, piece.toArray(), times.found()).encode();
  }
}
