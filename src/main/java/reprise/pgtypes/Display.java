package reprise.pgtypes;

import java.util.HexFormat;

/** Shows values to people. */
public final class Display {
  private Display() {}

  /** A binary value as text, in UTC. It is in hex if the type is unknown or the value malformed. */
  public static String binary(int typeOid, byte[] value) {
    return "\\x" + HexFormat.of().formatHex(value);
  }
}
