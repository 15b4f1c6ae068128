package reprise.postgres.gateway.wire;

import java.util.function.UnaryOperator;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Message;

/**
 * A message for the server, and which of its replies the client expects. It always gets errors.
 *
 * @param offset the characters of the client's query that come before this statement
 * @param last true if the statement's tag waits for the commit, as a simple query's last does
 */
public record OutgoingMessage(Frame frame, Audience audience, int offset, boolean last) {
  /** Who asked. */
  public enum Audience {
    CLIENT,
    /** The client, with a Query that this message is a part of. */
    SIMPLE,
    /** The same, but a notice would be about a block that the proxy opened, or left out. */
    SIMPLE_MUTED,
    /** The proxy, for work that the server would have done by itself, notices included. */
    PROXY,
    PROXY_MUTED
  }

  public OutgoingMessage(Frame frame, Audience audience) {
    this(frame, audience, 0, false);
  }

  public OutgoingMessage(Message message, Audience audience) {
    this(frameOf(message), audience);
  }

  public static Frame frameOf(Message message) {
    var out = new ByteWriter();
    message.writeTo(out);
    return new Frame(out.array(), 0, out.size());
  }

  /** A Describe of the statement that a Parse makes. Its name keeps its bytes. */
  public static Frame describing(Frame parse) {
    ByteReader in = parse.body();
    int start = in.position();
    Fields.string(in);
    int length = in.position() - start;
    var out =
        new ByteWriter().int8('D').int32(length + 5).int8('S').raw(parse.bytes(), start, length);
    return new Frame(out.array(), 0, out.size());
  }

  /** One that may be kept. */
  public OutgoingMessage copy() {
    return new OutgoingMessage(frame.copy(), audience, offset, last);
  }

  public boolean shows(Frame reply) {
    return switch (audience) {
      case CLIENT -> true;
      case SIMPLE, SIMPLE_MUTED -> "123nZ".indexOf(reply.type()) < 0;
      case PROXY, PROXY_MUTED -> false;
    };
  }

  /** Whether it is a part of a client's Query. */
  public boolean isOfAQuery() {
    return audience == Audience.SIMPLE || audience == Audience.SIMPLE_MUTED;
  }

  public boolean mutesNotices() {
    return audience == Audience.SIMPLE_MUTED || audience == Audience.PROXY_MUTED;
  }

  /** An error with its position moved from this statement's text to the whole query's. */
  public Frame placed(Frame error) {
    return offset == 0
        ? error
        : withField(error, 'P', value -> Integer.toString(Integer.parseInt(value) + offset));
  }

  /** The error's other fields keep their bytes, which are in the client's encoding. */
  public static Frame withField(Frame error, char field, UnaryOperator<String> change) {
    ByteReader in = error.body();
    for (int code = in.int8(); code != 0; code = in.int8()) {
      int start = in.position();
      String value = Fields.string(in);
      if (code == field) {
        var out = new ByteWriter().raw(error.bytes(), error.offset(), start - error.offset());
        Fields.string(out, change.apply(value));
        out.raw(error.bytes(), in.position(), in.remaining()).setInt32(1, out.size() - 1);
        return new Frame(out.array(), 0, out.size());
      }
    }
    return error;
  }
}
