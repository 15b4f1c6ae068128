package reprise.postgres.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.List;
import reprise.postgres.server.Database;

/**
 * Blanks the passwords of user mappings in a dump, which pg_dump cannot leave out. Its table of
 * contents is not compressed and has no checksum, so a value can give way to one of equal length.
 */
final class Passwords {
  private final List<String> options;
  private final int longest;

  /** The end of what has been read, which may be the start of an option. */
  private String held = "";

  /** Each option is as the dump spells it, with a character for each byte. */
  Passwords(List<String> options) {
    this.options = options;
    longest = options.stream().mapToInt(String::length).max().orElse(0);
  }

  static Passwords of(Database database) {
    List<String> hex =
        database.column(
            """
            SELECT encode(convert_to(option_name || ' ''' || replace(option_value, '''', '''''') || '''',
                                     getdatabaseencoding()), 'hex')
            FROM pg_user_mappings, pg_options_to_table(umoptions)
            WHERE option_name ~ '(password|secret|token|key)$'
            """);
    return new Passwords(
        hex.stream().map(it -> new String(HexFormat.of().parseHex(it), ISO_8859_1)).toList());
  }

  /** Takes the dump's next bytes, or none at its end, and gives those that may be stored now. */
  byte[] blank(byte[] next) {
    String text = held + new String(next, ISO_8859_1);
    for (String option : options) {
      int value = option.indexOf('\'') + 1;
      text =
          text.replace(
              option, option.substring(0, value) + "x".repeat(option.length() - value - 1) + "'");
    }
    int safe = next.length == 0 ? text.length() : Math.max(0, text.length() - longest);
    held = text.substring(safe);
    return text.substring(0, safe).getBytes(ISO_8859_1);
  }
}
