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
      for (String name = Hello.read(in); !name.isEmpty(); name = Hello.read(in)) {
        parameters.put(name, Hello.read(in));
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

  /** Opens a session. Its strings have no known encoding, and give back their exact bytes. */
  record Hello(int version, Map<String, String> parameters) implements Startup {
    /** In a string that is not UTF-8, private characters from here on stand for the high bytes. */
    private static final char RAW = 0xF700;

    @Override
    public void writeBody(ByteWriter out) {
      out.int32(version);
      parameters.forEach(
          (name, value) -> {
            write(out, name);
            write(out, value);
          });
      out.int8(0);
    }

    private static String read(ByteReader in) {
      int start = in.position();
      String text = Fields.string(in);
      if (text.chars().noneMatch(c -> c == 0xFFFD || isRaw(c))) {
        return text;
      }
      var raw = new StringBuilder();
      for (int i = start; i < in.position() - 1; i++) {
        byte next = in.array()[i];
        raw.append((char) (next < 0 ? RAW | (next & 0xFF) : next));
      }
      return raw.toString();
    }

    private static void write(ByteWriter out, String text) {
      if (text.chars().anyMatch(Hello::isRaw)) {
        text.chars().forEach(c -> out.int8(c & 0xFF));
        out.int8(0);
      } else {
        Fields.string(out, text);
      }
    }

    private static boolean isRaw(int c) {
      return (c & 0xFF80) == (RAW | 0x80);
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
