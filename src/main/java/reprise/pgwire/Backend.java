package reprise.pgwire;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** What a server sends. */
public sealed interface Backend extends Message {
  /** Throws a {@link Failure} for a malformed message. The result owns its bytes. */
  static Backend parse(Frame frame) {
    ByteReader in = frame.body();
    Backend message =
        switch (frame.type()) {
          case 'R' -> new Authentication(in.int32(), Fields.rest(in));
          case 'S' -> new ParameterStatus(Fields.string(in), Fields.string(in));
          case 'K' -> new KeyData(in.int32(), Fields.rest(in));
          case 'Z' -> new Ready((char) in.int8());
          case 'T' -> new RowDescription(columns(in));
          case 't' -> new ParameterDescription(Fields.oids(in));
          case 'D' -> new DataRow(Fields.values(in));
          case 'C' -> new CommandComplete(Fields.string(in));
          case 'E', 'N' -> new Report(frame.type() == 'E', fields(in));
          case 'G', 'H' -> new CopyStart(frame.type() == 'G', in.bool(), Fields.formats(in));
          case 'd' -> new CopyData(Fields.rest(in));
          case '1' -> Signal.PARSE_COMPLETE;
          case '2' -> Signal.BIND_COMPLETE;
          case '3' -> Signal.CLOSE_COMPLETE;
          case 'n' -> Signal.NO_DATA;
          case 's' -> Signal.PORTAL_SUSPENDED;
          case 'I' -> Signal.EMPTY_QUERY;
          case 'c' -> Signal.COPY_DONE;
          default -> new Other(frame.type(), Fields.rest(in));
        };
    Fields.end(in);
    return message;
  }

  private static List<Column> columns(ByteReader in) {
    var columns = new ArrayList<Column>();
    for (int left = Fields.count(in); left > 0; left--) {
      columns.add(
          new Column(
              Fields.string(in),
              in.int32(),
              in.int16(),
              in.int32(),
              in.int16(),
              in.int32(),
              in.int16()));
    }
    return columns;
  }

  private static Map<Character, String> fields(ByteReader in) {
    var fields = new LinkedHashMap<Character, String>();
    for (int code = in.int8(); code != 0; code = in.int8()) {
      fields.put((char) code, Fields.string(in));
    }
    return fields;
  }

  /** The messages that have no body. */
  enum Signal implements Backend {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s'),
    EMPTY_QUERY('I'),
    COPY_DONE('c');

    private final char type;

    Signal(char type) {
      this.type = type;
    }

    @Override
    public char type() {
      return type;
    }

    @Override
    public void writeBody(ByteWriter out) {}
  }

  record Authentication(int code, byte[] data) implements Backend {
    public static final int OK = 0;
    public static final int CLEARTEXT = 3;
    public static final int MD5 = 5;
    public static final int SASL = 10;
    public static final int SASL_CONTINUE = 11;
    public static final int SASL_FINAL = 12;

    @Override
    public char type() {
      return 'R';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.int32(code).raw(data);
    }
  }

  record ParameterStatus(String name, String value) implements Backend {
    @Override
    public char type() {
      return 'S';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.string(out, name);
      Fields.string(out, value);
    }
  }

  /** What a cancel request must quote. */
  record KeyData(int process, byte[] secret) implements Backend {
    @Override
    public char type() {
      return 'K';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.int32(process).raw(secret);
    }
  }

  /** The status is I when idle, T in a transaction and E in a failed one. */
  record Ready(char status) implements Backend {
    @Override
    public char type() {
      return 'Z';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.int8(status);
    }
  }

  /** One column of a result. */
  record Column(
      String name, int table, int attribute, int type, int size, int modifier, int format) {}

  record RowDescription(List<Column> columns) implements Backend {
    @Override
    public char type() {
      return 'T';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.int16(columns.size());
      for (Column column : columns) {
        Fields.string(out, column.name);
        out.int32(column.table).int16(column.attribute).int32(column.type);
        out.int16(column.size).int32(column.modifier).int16(column.format);
      }
    }
  }

  record ParameterDescription(List<Integer> types) implements Backend {
    @Override
    public char type() {
      return 't';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.oids(out, types);
    }
  }

  record DataRow(List<byte @Nullable []> values) implements Backend {
    @Override
    public char type() {
      return 'D';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.values(out, values);
    }
  }

  record CommandComplete(String tag) implements Backend {
    @Override
    public char type() {
      return 'C';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.string(out, tag);
    }
  }

  /** An ErrorResponse or a NoticeResponse, with its fields by their code letters. */
  record Report(boolean error, Map<Character, String> fields) implements Backend {
    public static Report error(String sqlState, String message) {
      return of(true, "ERROR", sqlState, message);
    }

    /** An error after which the server closes the connection. */
    public static Report fatal(String sqlState, String message) {
      return of(true, "FATAL", sqlState, message);
    }

    public static Report notice(String severity, String sqlState, String message) {
      return of(false, severity, sqlState, message);
    }

    private static Report of(boolean error, String severity, String sqlState, String message) {
      var fields = new LinkedHashMap<Character, String>();
      fields.put('S', severity);
      fields.put('V', severity);
      fields.put('C', sqlState);
      fields.put('M', message.replace('\0', ' '));
      return new Report(error, fields);
    }

    /** With the name of the routine that reported it. */
    public Report from(String routine) {
      var more = new LinkedHashMap<>(fields);
      more.put('R', routine);
      return new Report(error, more);
    }

    public String sqlState() {
      return fields.getOrDefault('C', "XX000");
    }

    /** Whether the server closes the connection next. */
    public boolean isFatal() {
      return error && !fields.getOrDefault('V', "ERROR").equals("ERROR");
    }

    public String message() {
      return fields.getOrDefault('M', "");
    }

    @Override
    public char type() {
      return error ? 'E' : 'N';
    }

    @Override
    public void writeBody(ByteWriter out) {
      fields.forEach((code, value) -> Fields.string(out.int8(code), value));
      out.int8(0);
    }
  }

  /** A CopyInResponse or a CopyOutResponse. */
  record CopyStart(boolean fromClient, boolean binary, List<Integer> formats) implements Backend {
    @Override
    public char type() {
      return fromClient ? 'G' : 'H';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.formats(out.bool(binary), formats);
    }
  }

  record CopyData(byte[] data) implements Backend {
    @Override
    public char type() {
      return 'd';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.raw(data);
    }
  }

  /** Any other message, such as a notification. */
  record Other(char type, byte[] body) implements Backend {
    @Override
    public void writeBody(ByteWriter out) {
      out.raw(body);
    }
  }
}
