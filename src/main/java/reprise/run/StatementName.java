package reprise.run;

import java.util.HexFormat;
import java.util.List;
import reprise.model.Codec;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.sqltext.Skeleton;

/**
 * What users call a statement, in every capture of an application. They keep these names in files,
 * so a statement's name must never change.
 *
 * @param hash 48 bits of the hash of its {@link Skeleton}
 */
public record StatementName(long hash) {
  static final int SPARE_BITS = 16;

  private static final String PREFIX = "stmt-";
  private static final int DIGITS = 12;

  /** A regular expression for a name, or for that of an {@link UntestedPart}. */
  static final String SYNTAX =
      "(?:" + PREFIX + "|" + UntestedPart.PREFIX + ")\\p{XDigit}{" + DIGITS + "}";

  private static final Codec<StatementName> CODEC =
      new Codec<>((name, out) -> out.varint(name.hash), in -> new StatementName(in.varint()));

  static final Codec<List<StatementName>> LIST =
      new Codec<>((names, out) -> out.list(names, CODEC), in -> in.list(CODEC));

  public static StatementName of(String sql) {
    String skeleton = String.join(" ", Skeleton.of(sql));
    return ofText(
        sql.startsWith(Statement.ON_A_REPLICA) ? Statement.ON_A_REPLICA + skeleton : skeleton);
  }

  static StatementName ofText(String text) {
    return new StatementName(Hashes.of(text) >>> SPARE_BITS);
  }

  /** Takes text that matches {@link #SYNTAX}. */
  static StatementName parse(String text) {
    return new StatementName(HexFormat.fromHexDigitsToLong(text.substring(text.length() - DIGITS)));
  }

  String digits() {
    return HexFormat.of().toHexDigits(hash, DIGITS);
  }

  @Override
  public String toString() {
    return PREFIX + digits();
  }
}
