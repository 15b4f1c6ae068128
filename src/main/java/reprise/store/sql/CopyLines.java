package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgtypes.SqlError;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand.CopyFormat;

/** Reads and writes one line of COPY's text or CSV format. */
final class CopyLines {
  static final byte[] END_MARKER = {'\\', '.'};

  private static final String CONTROLS = "\b\f\n\r\t\u000B\\";
  private static final String CONTROL_LETTERS = "bfnrtv\\";

  private CopyLines() {}

  static void emitHeader(CopyFormat format, List<String> names, Execution execution) {
    List<byte @Nullable []> fields = new ArrayList<>();
    names.forEach(name -> fields.add(name.getBytes(UTF_8)));
    emit(format, fields, execution);
  }

  static void emit(
      CopyFormat format, List<TypedExpr> items, @Nullable Object[] row, Execution execution) {
    execution.rowCount++;
    execution.frame.row = row;
    List<byte @Nullable []> fields = new ArrayList<>(items.size());
    for (TypedExpr item : items) {
      Object value = item.value(execution.frame);
      fields.add(value == null ? null : item.type().toText(value, execution.frame.zone));
    }
    emit(format, fields, execution);
  }

  /** A line's fields. The line has no line break at its end. */
  static List<byte @Nullable []> parse(CopyFormat format, byte[] line) {
    List<byte @Nullable []> fields = new ArrayList<>();
    var field = new ByteWriter(line.length);
    for (int start = 0; start <= line.length; ) {
      field.truncate(0);
      int end =
          format.csv()
              ? readCsv(line, start, format.delimiter(), field)
              : readText(line, start, format.delimiter(), field);
      byte[] nullText = format.nullText();
      fields.add(
          Arrays.equals(line, start, end, nullText, 0, nullText.length) ? null : field.toArray());
      start = end + 1;
    }
    return fields;
  }

  private static void emit(CopyFormat format, List<byte @Nullable []> fields, Execution execution) {
    ByteWriter out = execution.buffer;
    out.truncate(0);
    out.int16(1).int32(0);
    for (int i = 0; i < fields.size(); i++) {
      byte[] field = fields.get(i);
      if (field == null) {
        out.raw(format.nullText());
      } else if (format.csv()) {
        writeCsv(format, field, fields.size() == 1, out);
      } else {
        writeText(field, format.delimiter(), out);
      }
      out.int8(i == fields.size() - 1 ? '\n' : format.delimiter());
      Projection.checkSize(out);
    }
    out.setInt32(2, out.size() - RowSink.COPY_LINE);
    execution.sink.row(out.array(), 0, out.size());
  }

  private static void writeText(byte[] field, byte delimiter, ByteWriter out) {
    for (byte b : field) {
      int control = b < ' ' || b == '\\' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0 || b == delimiter) {
        out.int8('\\');
      }
      out.int8(control >= 0 ? CONTROL_LETTERS.charAt(control) : b);
    }
  }

  private static void writeCsv(CopyFormat format, byte[] field, boolean alone, ByteWriter out) {
    boolean quoted =
        Arrays.equals(field, format.nullText()) || (alone && Arrays.equals(field, END_MARKER));
    for (byte b : field) {
      quoted |= b == format.delimiter() || b == '"' || b == '\n' || b == '\r';
    }
    if (!quoted) {
      out.raw(field);
      return;
    }
    out.int8('"');
    for (byte b : field) {
      out.int8(b);
      if (b == '"') {
        out.int8(b);
      }
    }
    out.int8('"');
  }

  private static int readText(byte[] line, int start, byte delimiter, ByteWriter field) {
    int at = start;
    while (at < line.length && line[at] != delimiter) {
      byte b = line[at++];
      if (b == '\r') {
        throw new SqlError(SqlError.BAD_COPY_DATA, "literal carriage return found in data");
      } else if (b != '\\') {
        field.int8(b);
      } else if (at < line.length) {
        at = readEscape(line, at, field);
      }
    }
    return at;
  }

  private static int readEscape(byte[] line, int start, ByteWriter field) {
    boolean hex = line[start] == 'x';
    int radix = hex ? 16 : 8;
    int first = hex ? start + 1 : start;
    int at = first;
    int value = 0;
    while (at < Math.min(start + 3, line.length) && Character.digit(line[at], radix) >= 0) {
      value = value * radix + Character.digit(line[at++], radix);
    }
    if (at > first) {
      field.int8(value);
      return at;
    }
    if (line[start] == '.') {
      throw new SqlError(SqlError.BAD_COPY_DATA, "end-of-copy marker is not alone on its line");
    }
    int control = CONTROL_LETTERS.indexOf(line[start]);
    field.int8(control >= 0 ? CONTROLS.charAt(control) : line[start]);
    return start + 1;
  }

  private static int readCsv(byte[] line, int start, byte delimiter, ByteWriter field) {
    boolean quoted = false;
    int at = start;
    while (at < line.length && (quoted || line[at] != delimiter)) {
      byte b = line[at++];
      if (b == '\r' && !quoted) {
        throw new SqlError(SqlError.BAD_COPY_DATA, "unquoted carriage return found in data");
      } else if (b != '"') {
        field.int8(b);
      } else if (quoted && at < line.length && line[at] == '"') {
        field.int8(line[at++]);
      } else {
        quoted = !quoted;
      }
    }
    if (quoted) {
      throw new SqlError(SqlError.BAD_COPY_DATA, "unterminated CSV quoted field");
    }
    return at;
  }
}
