package reprise.capture.lines;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import reprise.model.Failure;
import reprise.model.Request;

/** Cuts a file into pieces of whole lines, which can be parsed side by side. */
final class Pieces {
  private static final int MAX_LINE_BYTES = 64 << 20;
  private static final byte[] BOM = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** Whole lines, of which the first has the number {@code firstLine}. */
  record Piece(byte[] bytes, int start, int end, long firstLine) {
    /** Fails at the first bad line, and skips blank ones. */
    List<Request> parse() {
      var requests = new ArrayList<Request>();
      long number = firstLine;
      for (int at = start; at < end; at++, number++) {
        while (at < end && (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r')) {
          at++;
        }
        int from = at;
        while (at < end && bytes[at] != '\n') {
          at++;
        }
        try {
          if (at > from) {
            requests.add(LineParser.parse(bytes, from, at - from).toRequest(number));
          }
        } catch (Failure bad) {
          throw Failure.badInput("line " + number + ": " + bad.getMessage());
        }
      }
      return requests;
    }
  }

  private final InputStream in;
  private final int pieceBytes;
  private byte[] rest = new byte[0];
  private long nextLine = 1;
  private long readBytes;

  Pieces(InputStream in, int pieceBytes) {
    this.in = in;
    this.pieceBytes = pieceBytes;
  }

  long readBytes() {
    return readBytes;
  }

  /** Blocks. Empty at the end of the file. */
  Optional<Piece> next() {
    byte[] bytes;
    int size;
    int end;
    do {
      if (rest.length > MAX_LINE_BYTES) {
        throw Failure.badInput(
            "line " + nextLine + ": it is longer than " + (MAX_LINE_BYTES >> 20) + " MiB");
      }
      bytes = Arrays.copyOf(rest, rest.length + pieceBytes);
      size = rest.length + read(bytes, rest.length);
      end = size < bytes.length ? size : afterLastLine(bytes);
      rest = Arrays.copyOfRange(bytes, end, size);
    } while (end == 0 && size > 0);
    boolean marked =
        nextLine == 1
            && end >= BOM.length
            && Arrays.equals(bytes, 0, BOM.length, BOM, 0, BOM.length);
    var piece = new Piece(bytes, marked ? BOM.length : 0, end, nextLine);
    for (int i = 0; i < end; i++) {
      nextLine += bytes[i] == '\n' ? 1 : 0;
    }
    return end == 0 ? Optional.empty() : Optional.of(piece);
  }

  private int read(byte[] bytes, int offset) {
    try {
      int read = in.readNBytes(bytes, offset, bytes.length - offset);
      readBytes += read;
      return read;
    } catch (IOException failed) {
      throw Failure.badInput("cannot read line " + nextLine + ": " + failed.getMessage());
    }
  }

  private static int afterLastLine(byte[] bytes) {
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] != '\n') {
      end--;
    }
    return end;
  }
}
