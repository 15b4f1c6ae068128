package reprise.postgres.proxy;

import java.util.LinkedHashMap;
import reprise.model.ByteWriter;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Message;

/**
 * A message for the server, and which of its replies the client expects. It always gets errors.
 *
 * @param offset the characters of the client's query that come before this statement
 * @param last true if the statement's tag waits for the commit, as a simple query's last does
 */
record Piece(Frame frame, Audience audience, int offset, boolean last) {
  /** Who asked. */
  enum Audience {
    CLIENT,
    /** The client, with a Query that this message is a part of. */
    SIMPLE,
    PROXY,
    /** The proxy, but the client waits for its ReadyForQuery. */
    PROXY_THEN_READY
  }

  Piece(Frame frame, Audience audience) {
    this(frame, audience, 0, false);
  }

  Piece(Message message, Audience audience) {
    this(frameOf(message), audience);
  }

  static Frame frameOf(Message message) {
    var out = new ByteWriter();
    message.writeTo(out);
    return new Frame(out.array(), 0, out.size());
  }

  boolean shows(Frame reply) {
    return switch (audience) {
      case CLIENT -> true;
      case SIMPLE -> "123n".indexOf(reply.type()) < 0;
      case PROXY -> false;
      case PROXY_THEN_READY -> reply.type() == 'Z';
    };
  }

  /** An error with its position moved from this statement's text to the whole query's. */
  Frame placed(Frame error) {
    if (offset == 0) {
      return error;
    }
    var fields = new LinkedHashMap<>(((Backend.Report) Backend.parse(error)).fields());
    fields.computeIfPresent('P', (_, at) -> Integer.toString(Integer.parseInt(at) + offset));
    return fields.containsKey('P') ? frameOf(new Backend.Report(true, fields)) : error;
  }
}
