package reprise.pgwire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** What a client sends after its start-up packet. */
public sealed interface Frontend extends Message {
  /** Throws a {@link Failure} for a malformed or unknown message. The result owns its bytes. */
  static Frontend parse(Frame frame) {
    ByteReader in = frame.body();
    Frontend message =
        switch (frame.type()) {
          case 'Q' -> new Query(Fields.string(in));
          case 'P' -> new Parse(Fields.name(in), Fields.string(in), Fields.oids(in));
          case 'B' ->
              new Bind(
                  Fields.name(in),
                  Fields.name(in),
                  Fields.formats(in),
                  Fields.values(in),
                  Fields.formats(in));
          case 'D' -> new Describe(isPortal(in), Fields.name(in));
          case 'E' -> new Execute(Fields.name(in), in.int32());
          case 'C' -> new Close(isPortal(in), Fields.name(in));
          case 'S' -> Signal.SYNC;
          case 'H' -> Signal.FLUSH;
          case 'X' -> Signal.TERMINATE;
          case 'c' -> Signal.COPY_DONE;
          case 'd' -> new CopyData(Fields.rest(in));
          case 'f' -> new CopyFail(Fields.string(in));
          case 'p' -> new Credential(Fields.rest(in));
          case 'F' -> new FunctionCall(Fields.rest(in));
          default -> throw Failure.badInput("invalid frontend message type " + (int) frame.type());
        };
    Fields.end(in);
    return message;
  }

  private static boolean isPortal(ByteReader in) {
    int target = in.int8();
    if (target != 'P' && target != 'S') {
      throw Failure.badInput("invalid message subtype " + target);
    }
    return target == 'P';
  }

  /** The messages that have no body. */
  enum Signal implements Frontend {
    SYNC('S'),
    FLUSH('H'),
    TERMINATE('X'),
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

  record Query(String text) implements Frontend {
    @Override
    public char type() {
      return 'Q';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.string(out, text);
    }
  }

  record Parse(String name, String text, List<Integer> parameterTypes) implements Frontend {
    @Override
    public char type() {
      return 'P';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.name(out, name);
      Fields.string(out, text);
      Fields.oids(out, parameterTypes);
    }
  }

  record Bind(
      String portal,
      String statement,
      List<Integer> parameterFormats,
      List<byte @Nullable []> arguments,
      List<Integer> resultFormats)
      implements Frontend {
    @Override
    public char type() {
      return 'B';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.name(out, portal);
      Fields.name(out, statement);
      Fields.formats(out, parameterFormats);
      Fields.values(out, arguments);
      Fields.formats(out, resultFormats);
    }
  }

  record Describe(boolean portal, String name) implements Frontend {
    @Override
    public char type() {
      return 'D';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.name(out.int8(portal ? 'P' : 'S'), name);
    }
  }

  /** A {@code maxRows} of 0 means all rows. */
  record Execute(String portal, int maxRows) implements Frontend {
    @Override
    public char type() {
      return 'E';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.name(out, portal);
      out.int32(maxRows);
    }
  }

  record Close(boolean portal, String name) implements Frontend {
    @Override
    public char type() {
      return 'C';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.name(out.int8(portal ? 'P' : 'S'), name);
    }
  }

  record CopyData(byte[] data) implements Frontend {
    @Override
    public char type() {
      return 'd';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.raw(data);
    }
  }

  record CopyFail(String reason) implements Frontend {
    @Override
    public char type() {
      return 'f';
    }

    @Override
    public void writeBody(ByteWriter out) {
      Fields.string(out, reason);
    }
  }

  /** A password or a SASL message: only the state of the exchange tells which. */
  record Credential(byte[] body) implements Frontend {
    @Override
    public char type() {
      return 'p';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.raw(body);
    }
  }

  record FunctionCall(byte[] body) implements Frontend {
    @Override
    public char type() {
      return 'F';
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.raw(body);
    }
  }
}
