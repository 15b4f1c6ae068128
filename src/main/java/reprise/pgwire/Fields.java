package reprise.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** The protocol's building blocks. Malformed input throws a {@link Failure}. */
public final class Fields {
  private static final String FOREIGN = "\uFFFD";

  private Fields() {}

  /** A string that ends in a zero byte. */
  public static String string(ByteReader in) {
    byte[] bytes = in.array();
    int start = in.position();
    int limit = start + in.remaining();
    for (int end = start; end < limit; end++) {
      if (bytes[end] == 0) {
        in.skip(end - start + 1);
        return end == start ? "" : new String(bytes, start, end - start, UTF_8);
      }
    }
    throw Failure.badInput("invalid string in message");
  }

  public static void string(ByteWriter out, String text) {
    out.raw(text.getBytes(UTF_8)).int8(0);
  }

  /**
   * The name of a statement or a portal, which is in its client's encoding. One that is not UTF-8
   * gets a mark and then a character for each byte, so that it stays apart and can be sent again.
   */
  public static String name(ByteReader in) {
    int start = in.position();
    String name = string(in);
    return name.contains(FOREIGN)
        ? FOREIGN + new String(in.array(), start, in.position() - 1 - start, ISO_8859_1)
        : name;
  }

  public static void name(ByteWriter out, String name) {
    out.raw(bytesOf(name)).int8(0);
  }

  /** A {@link #name} as its client sent it. */
  public static byte[] bytesOf(String name) {
    return name.startsWith(FOREIGN) ? name.substring(1).getBytes(ISO_8859_1) : name.getBytes(UTF_8);
  }

  /** A counted list of values, as in Bind and DataRow. Null is SQL's NULL. */
  public static List<byte @Nullable []> values(ByteReader in) {
    int count = count(in);
    var values = new ArrayList<byte @Nullable []>(count);
    for (int i = 0; i < count; i++) {
      int length = in.int32();
      values.add(length == -1 ? null : in.raw(length));
    }
    return values;
  }

  public static void values(ByteWriter out, List<byte @Nullable []> values) {
    out.int16(values.size());
    for (byte[] value : values) {
      if (value == null) {
        out.int32(-1);
      } else {
        out.int32(value.length).raw(value);
      }
    }
  }

  static List<Integer> formats(ByteReader in) {
    var formats = new Integer[count(in)];
    for (int i = 0; i < formats.length; i++) {
      formats[i] = (int) in.int16();
    }
    return List.of(formats);
  }

  static void formats(ByteWriter out, List<Integer> formats) {
    out.int16(formats.size());
    formats.forEach(out::int16);
  }

  static List<Integer> oids(ByteReader in) {
    var oids = new Integer[count(in)];
    for (int i = 0; i < oids.length; i++) {
      oids[i] = in.int32();
    }
    return List.of(oids);
  }

  static void oids(ByteWriter out, List<Integer> oids) {
    out.int16(oids.size());
    oids.forEach(out::int32);
  }

  static int count(ByteReader in) {
    int count = in.int16() & 0xFFFF;
    if (count > in.remaining()) {
      throw Failure.badInput("insufficient data left in message");
    }
    return count;
  }

  static byte[] rest(ByteReader in) {
    return in.raw(in.remaining());
  }

  /** Requires that nothing is left. */
  public static void end(ByteReader in) {
    if (in.hasMore()) {
      throw Failure.badInput("invalid message format");
    }
  }
}
