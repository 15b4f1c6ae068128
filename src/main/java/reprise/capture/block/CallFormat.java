package reprise.capture.block;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Statement;

/**
 * The binary forms that blocks and plan pages share, so that the planner copies them unread. A
 * <em>body</em> is a call without its statement, then an outcome without its digest and sample.
 */
public final class CallFormat {
  public static final byte[] NO_BYTES = {};

  private CallFormat() {}

  public static byte[] encode(Statement statement) {
    var out = new ByteWriter().string(statement.text()).bool(statement.inline());
    writeNumbers(statement.parameterTypes(), out);
    writeNumbers(statement.parameterFormats(), out);
    writeNumbers(statement.resultFormats(), out);
    writeNumbers(statement.columnTypes(), out);
    if (!statement.origin().isEmpty()) {
      out.string(statement.origin());
    }
    return out.toArray();
  }

  public static Statement decode(byte[] bytes, int offset, int length) {
    var in = new ByteReader(bytes, offset, length);
    return decode(in.string(), in);
  }

  /** Statements that differ only in their texts, as traced ones do, share the rest. */
  static Statement decode(byte[] bytes, int offset, int length, Map<ByteBuffer, Statement> forms) {
    var in = new ByteReader(bytes, offset, length);
    String text = in.string();
    Statement form =
        forms.computeIfAbsent(
            ByteBuffer.wrap(bytes, in.position(), in.remaining()), _ -> decode(text, in));
    return new Statement(
        text,
        form.inline(),
        form.parameterTypes(),
        form.parameterFormats(),
        form.resultFormats(),
        form.columnTypes(),
        form.origin());
  }

  private static Statement decode(String text, ByteReader in) {
    return new Statement(
        text,
        in.bool(),
        readNumbers(in),
        readNumbers(in),
        readNumbers(in),
        readNumbers(in),
        in.hasMore() ? in.string() : "");
  }

  public static void writeBody(Call call, Outcome outcome, ByteWriter out) {
    out.varint(call.arguments().size());
    for (byte[] argument : call.arguments()) {
      out.nullableBytes(argument);
    }
    out.bytes(call.context());
    if (outcome.failed()) {
      out.string(outcome.sqlState());
    } else {
      out.varint(0);
    }
    out.signed(outcome.rowCount()).signed(outcome.micros());
  }

  /** Reads the first half of a body. */
  public static Call readCall(Statement statement, ByteReader in) {
    int count = in.count();
    var arguments = new ArrayList<byte @Nullable []>(count);
    for (int i = 0; i < count; i++) {
      arguments.add(in.nullableBytes());
    }
    return new Call(statement, arguments, readBytes(in));
  }

  /** Reads the second half of a body. */
  public static Outcome readOutcome(ByteReader in, long digest, byte[] sample) {
    String sqlState = skipEmpty(in) ? "" : in.string();
    return new Outcome(sqlState, in.signed(), digest, sample, in.signed());
  }

  /** Passes over the first half of a body. */
  public static void skipCall(ByteReader in) {
    for (int arguments = in.count(); arguments > 0; arguments--) {
      in.skip(Math.max(0, in.smallVarint() - 1));
    }
    in.skip(in.smallVarint());
  }

  static void skipBody(ByteReader in) {
    skipCall(in);
    in.skip(in.smallVarint());
    in.varint();
    in.varint();
  }

  static byte[] readBytes(ByteReader in) {
    return skipEmpty(in) ? NO_BYTES : in.bytes();
  }

  /** Passes over the next length if it is zero, so that empty values need no allocation. */
  private static boolean skipEmpty(ByteReader in) {
    boolean empty = in.hasMore() && in.array()[in.position()] == 0;
    if (empty) {
      in.skip(1);
    }
    return empty;
  }

  private static void writeNumbers(List<Integer> numbers, ByteWriter out) {
    out.varint(numbers.size());
    numbers.forEach(out::signed);
  }

  private static List<Integer> readNumbers(ByteReader in) {
    var numbers = new Integer[in.count()];
    Arrays.setAll(numbers, _ -> (int) in.signed());
    return List.of(numbers);
  }
}
