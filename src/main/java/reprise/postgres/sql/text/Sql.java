package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;

/**
 * SQL text that gives back the client's exact bytes, in any client encoding.
 *
 * @param foreign true if the bytes were not UTF-8, so that each is held as one character
 */
public record Sql(String text, boolean foreign) {
  /** Reads a string that ends in a zero byte. */
  public static Sql read(ByteReader in) {
    int start = in.position();
    String text = Fields.string(in);
    return text.indexOf('\uFFFD') < 0
        ? new Sql(text, false)
        : new Sql(new String(in.array(), start, in.position() - start - 1, ISO_8859_1), true);
  }

  /** A Parse message for this text. */
  public Frame parse(String name, List<Integer> parameterTypes) {
    var out = new ByteWriter(text.length() + 32).int8('P').int32(0);
    Fields.string(out, name);
    writeTo(out).int16(parameterTypes.size());
    parameterTypes.forEach(out::int32);
    return frame(out);
  }

  /** A Query message for this text. */
  public Frame query() {
    return frame(writeTo(new ByteWriter(text.length() + 8).int8('Q').int32(0)));
  }

  private ByteWriter writeTo(ByteWriter out) {
    return out.raw(text.getBytes(foreign ? ISO_8859_1 : UTF_8)).int8(0);
  }

  private static Frame frame(ByteWriter out) {
    out.setInt32(1, out.size() - 1);
    return new Frame(out.array(), 0, out.size());
  }
}
