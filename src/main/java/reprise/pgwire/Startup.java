package reprise.pgwire;

import java.util.LinkedHashMap;
import java.util.Map;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** The packets that open a connection. They have no type byte. */
public sealed interface Startup extends Message {
  int VERSION_3 = 3 << 16;

  /** Reads what follows a packet's length. Throws a {@link Failure} if it is malformed. */
  static Startup parse(ByteReader in) {
    int code = in.int32();
    Startup packet;
    if (code == Encrypt.TLS.code) {
      packet = Encrypt.TLS;
    } else if (code == Encrypt.GSS.code) {
      packet = Encrypt.GSS;
    } else if (code == Cancel.CODE) {
      packet = new Cancel(in.int32(), Fields.rest(in));
    } else if (code >>> 16 == 3) {
      var parameters = new LinkedHashMap<String, String>();
      for (String name = Fields.string(in); !name.isEmpty(); name = Fields.string(in)) {
        parameters.put(name, Fields.string(in));
      }
      packet = new Hello(code, parameters);
    } else {
      throw Failure.badInput(
          "unsupported frontend protocol "
              + (code >>> 16)
              + "."
              + (code & 0xFFFF)
              + ": the server speaks 3.0");
    }
    Fields.end(in);
    return packet;
  }

  @Override
  default char type() {
    return 0;
  }

  /** A request to encrypt. The answer is one byte, and another start-up packet follows. */
  enum Encrypt implements Startup {
    TLS(80877103),
    GSS(80877104);

    private final int code;

    Encrypt(int code) {
      this.code = code;
    }

    @Override
    public void writeBody(ByteWriter out) {
      out.int32(code);
    }
  }

  /** A client that began its TLS handshake without asking first. */
  enum DirectTls implements Startup {
    BEGUN;

    @Override
    public void writeBody(ByteWriter out) {}
  }

  /** Opens a session. */
  record Hello(int version, Map<String, String> parameters) implements Startup {
    @Override
    public void writeBody(ByteWriter out) {
      out.int32(version);
      parameters.forEach(
          (name, value) -> {
            Fields.string(out, name);
            Fields.string(out, value);
          });
      out.int8(0);
    }
  }

  /** Asks, on a connection of its own, to cancel another session's statement. */
  record Cancel(int process, byte[] secret) implements Startup {
    private static final int CODE = 80877102;

    @Override
    public void writeBody(ByteWriter out) {
      out.int32(CODE).int32(process).raw(secret);
    }
  }
}
