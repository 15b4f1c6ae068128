package reprise.pgwire;

import reprise.model.ByteWriter;

/** A message that can be sent. */
public sealed interface Message permits Frontend, Backend, Startup {
  /** Its type byte, or 0 for a start-up packet, which has none. */
  char type();

  void writeBody(ByteWriter out);

  default void writeTo(ByteWriter out) {
    if (type() != 0) {
      out.int8(type());
    }
    int start = out.size();
    writeBody(out.int32(0));
    out.setInt32(start, out.size() - start);
  }
}
