package reprise.postgres.gateway.record;

import reprise.model.ByteWriter;
import reprise.pgwire.Frame;
import reprise.postgres.raw.CopyData;
import reprise.postgres.sql.text.CopiedTimes;

/**
 * Records the data of one COPY FROM, of any size, in bounded memory. Only a few at once have room
 * for large pieces.
 */
final class CopyIn {
  private static final int PIECE_BYTES = 2 << 20;
  private static final int SMALL_PIECE_BYTES = 64 << 10;

  /** A piece's array doubles as it grows. */
  private static final int ROOM_BYTES = 2 * PIECE_BYTES;

  private final Recording recording;
  private final String name;
  private final CopiedTimes times = new CopiedTimes();
  private ByteWriter piece = new ByteWriter();
  private int pieces;
  private boolean hasRoom;

  /** {@code name} is unique in the capture. */
  CopyIn(Recording recording, String name) {
    this.recording = recording;
    this.name = name;
  }

  void add(Frame data) {
    piece.raw(data.bytes(), data.bodyOffset(), data.bodyLength());
    times.add(data.bytes(), data.bodyOffset(), data.bodyLength());
    if (piece.size() >= SMALL_PIECE_BYTES && !hasRoom) {
      hasRoom = recording.roomForCopies().take(ROOM_BYTES);
    }
    if (piece.size() >= (hasRoom ? PIECE_BYTES : SMALL_PIECE_BYTES)) {
      recording.store(CopyData.key(name, pieces++), piece);
      piece = hasRoom ? new ByteWriter(PIECE_BYTES + data.bodyLength()) : new ByteWriter();
    }
  }

  byte[] finish() {
    return new CopyData(name, pieces, piece.toArray(), times.found()).encode();
  }

  /** Call it once, however the COPY has ended. */
  void close() {
    recording.roomForCopies().giveBack(hasRoom ? ROOM_BYTES : 0);
  }
}
