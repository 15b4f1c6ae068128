package reprise.postgres.state.base;

import java.io.OutputStream;
import reprise.model.ByteWriter;

/**
 * Takes COPY's text of a number and a record, and gives each record as COPY's text of its fields.
 * So one COPY carries the rows of several tables. Both forms print values with the types' own
 * output functions, and no server encoding has an ASCII byte inside another character.
 */
final class RecordRows extends OutputStream {
  /** Takes a row, with its line break. */
  interface Sink {
    void take(int number, ByteWriter row);
  }

  private final Sink sink;
  private final ByteWriter line = new ByteWriter();
  private final ByteWriter row = new ByteWriter();

  RecordRows(Sink sink) {
    this.sink = sink;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int from = offset;
    for (int at = offset; at < offset + length; at++) {
      if (bytes[at] == '\n') {
        line.raw(bytes, from, at - from);
        convert(line.array(), line.size());
        line.truncate(0);
        from = at + 1;
      }
    }
    line.raw(bytes, from, offset + length - from);
  }

  private void convert(byte[] in, int end) {
    int at = 0;
    int number = 0;
    for (; in[at] != '\t'; at++) {
      number = 10 * number + in[at] - '0';
    }
    row.truncate(0);
    // From the opening bracket or a comma to the next.
    for (at++; at < end - 1; ) {
      int first = ++at;
      if (in[first] == '"') {
        at = unquote(in, first + 1);
      } else {
        while (in[at] != ',' && in[at] != ')') {
          at++;
        }
        if (at == first) {
          row.int8('\\').int8('N');
        }
        row.raw(in, first, at - first);
      }
      row.int8(at < end - 1 ? '\t' : '\n');
    }
    sink.take(number, row);
  }

  /** Returns the place behind the closing quote. */
  private int unquote(byte[] in, int from) {
    for (int at = from; ; ) {
      if (in[at] == '"' && in[at + 1] != '"') {
        return at + 1;
      } else if (in[at] == '\\') {
        // A record doubles each backslash, and COPY does so again.
        row.raw(in, at, 2);
        at += in[at + 1] == '\\' ? 4 : 2;
      } else {
        row.int8(in[at]);
        at += in[at] == '"' ? 2 : 1;
      }
    }
  }
}
