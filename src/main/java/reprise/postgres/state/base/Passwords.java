package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.OutgoingRoutines;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.PasswordMask;

/**
 * Blanks the passwords for other servers in a dump, which pg_dump cannot leave out. Its table of
 * contents is not compressed and has no checksum, so a text can give way to one of equal length.
 */
public final class Passwords {
  private static final String OPTIONS =
      """
      SELECT quote_ident(option_name) || ' ' || quote_literal(option_value) AS text,
        CASE WHEN option_name ~* '%s' THEN 'secret' ELSE 'option' END AS kind
      FROM (SELECT umoptions FROM pg_user_mappings UNION SELECT srvoptions FROM pg_foreign_server
            UNION SELECT fdwoptions FROM pg_foreign_data_wrapper UNION SELECT ftoptions FROM pg_foreign_table
            UNION SELECT attfdwoptions FROM pg_attribute WHERE attfdwoptions IS NOT NULL) AS lists,
        pg_options_to_table(umoptions)
      """
          .formatted(PasswordMask.SECRET_OPTION);
  private static final String ROUTINES =
      """
      SELECT p.oid, proname, proconfig, pronargdefaults, lanname::text, CASE WHEN prosrc <> '' THEN prosrc
        ELSE substring(pg_get_functiondef(p.oid) FROM '\\n((BEGIN ATOMIC|RETURN ).*)\\n$') END AS body
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND prokind <> 'a'
      """;

  private static final String CODE =
      """
      SELECT body, lanname FROM routines
      UNION ALL
      SELECT rtrim(pg_get_viewdef(oid), ';'), 'sql' FROM pg_class WHERE oid >= 16384 AND relkind IN ('v', 'm')
      UNION ALL
      SELECT given, format('given to %I()', proname) FROM routines p, LATERAL (
        SELECT pg_get_function_arguments(oid) WHERE pronargdefaults > 0
        UNION ALL SELECT format('%I TO ''%s''', split_part(item, '=', 1), replace(substring(item, '=(.*)'), '''', ''''''))
        FROM unnest(proconfig) AS item) AS parts (given)
      UNION ALL
      SELECT substring(pg_get_triggerdef(oid) FROM ' EXECUTE FUNCTION .*'), 'sql' FROM pg_trigger WHERE tgnargs > 0
      UNION ALL
      SELECT code, 'sql' FROM (
        SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND rulename <> '_RETURN'
        UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
        UNION ALL SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type
        UNION ALL SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy
        UNION ALL SELECT pg_get_expr(polwithcheck, polrelid) FROM pg_policy
      ) AS others (code) WHERE code IS NOT NULL
      """;

  /** It takes no lock on a user's table. */
  private static final String KEPT =
      """
      SELECT option_value AS text, CASE WHEN option_name ~* '%s' THEN 'secret' ELSE 'option' END AS kind
      FROM (SELECT umoptions FROM pg_user_mappings UNION SELECT srvoptions FROM pg_foreign_server
        UNION SELECT fdwoptions FROM pg_foreign_data_wrapper) AS lists, pg_options_to_table(umoptions)
      UNION SELECT setting, 'option' FROM pg_settings WHERE name = 'primary_conninfo'
      UNION SELECT prosrc, lanname::text FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384
      """
          .formatted(PasswordMask.SECRET_OPTION);

  private final Map<String, String> replacements;
  private final int longest;

  /** The end of what has been read, which may be the start of such a text. */
  private String held = "";

  /** Kept apart, since one text may hold another, and is found only as it was. */
  private byte[] heldBlanked = {};

  /** Each text is as the dump spells it, with a character for each byte. */
  Passwords(Map<String, String> replacements) {
    this.replacements = replacements;
    longest = replacements.keySet().stream().mapToInt(String::length).max().orElse(0);
  }

  static Passwords of(Database database) {
    var replacements = new HashMap<String, String>();
    // As in the dump's session.
    database.execute("SET quote_all_identifiers = on");
    List<Text> texts =
        texts(database, "WITH routines AS (%s) %s UNION ALL %s".formatted(ROUTINES, OPTIONS, CODE));
    OutgoingRoutines outgoing = outgoing(database, ROUTINES);
    database.execute("SET quote_all_identifiers = off");
    for (Text text : texts) {
      String blanked = blanked(text.plain, text.kind, outgoing);
      if (!blanked.equals(text.plain)) {
        replacements.put(text.plain, blanked);
      }
    }
    return new Passwords(replacements);
  }

  /** The passwords for other servers that the user can read, with a character for each byte. */
  public static Set<String> keptBy(Database database) {
    boolean subscriptions =
        database
            .text("SELECT has_column_privilege('pg_subscription', 'subconninfo', 'SELECT')::text")
            .equals("true");
    String query =
        KEPT + (subscriptions ? "UNION SELECT subconninfo, 'option' FROM pg_subscription" : "");
    OutgoingRoutines outgoing =
        outgoing(
            database,
            "SELECT proname, lanname, prosrc AS body FROM pg_proc p JOIN pg_language l ON l.oid ="
                + " prolang WHERE p.oid >= 16384");
    var found = new HashSet<String>();
    for (Text text : texts(database, query)) {
      if (text.kind.equals("secret")) {
        found.add(text.plain);
        continue;
      }
      found.addAll(PasswordMask.maskedParts(text.plain, blanked(text.plain, text.kind, outgoing)));
    }
    found.remove("");
    return found;
  }

  private record Text(String plain, String kind) {}

  private static List<Text> texts(Database database, String query) {
    return asBytes(database, query, "text", "kind")
        .map(it -> new Text(it.get(0), it.get(1)))
        .toList();
  }

  private static OutgoingRoutines outgoing(Database database, String routines) {
    return new OutgoingRoutines(
        asBytes(database, routines, "proname", "body", "lanname")
            .map(
                it ->
                    new OutgoingRoutines.Routine(
                        it.get(0), it.get(1), !Outside.SAFE_LANGUAGES.contains(it.get(2))))
            .toList());
  }

  /** Those columns of the query's rows, with a character for each byte. */
  private static Stream<List<String>> asBytes(Database database, String query, String... columns) {
    String list =
        Stream.of(columns)
            .map("encode(convert_to(%s, getdatabaseencoding()), 'hex')"::formatted)
            .collect(Collectors.joining(", "));
    return database.rows("SELECT %s FROM (%s) AS texts".formatted(list, query)).stream()
        .map(
            row ->
                row.stream()
                    .map(it -> new String(HexFormat.of().parseHex(it), ISO_8859_1))
                    .toList());
  }

  /**
   * {@code kind} is that of an option, the code's language, or a call of the routine that it is
   * given to.
   */
  private static String blanked(String text, String kind, OutgoingRoutines outgoing) {
    if (kind.equals("secret")) {
      int value = text.indexOf('\'') + 1;
      return text.substring(0, value) + "x".repeat(text.length() - value - 1) + "'";
    }
    if (kind.startsWith("given to ")) {
      return outgoing.mask(text, kind);
    }
    return Outside.SAFE_LANGUAGES.contains(kind) ? outgoing.mask(text) : PasswordMask.mask(text);
  }

  /** Takes the dump's next bytes, or none at its end, and gives those that may be stored now. */
  byte[] blank(byte[] next) {
    String text = held + new String(next, ISO_8859_1);
    byte[] out = Arrays.copyOf(heldBlanked, text.length());
    System.arraycopy(next, 0, out, held.length(), next.length);
    replacements.forEach(
        (plain, blanked) -> {
          for (int at = text.indexOf(plain); at >= 0; at = text.indexOf(plain, at + 1)) {
            for (int i = 0; i < plain.length(); i++) {
              if (blanked.charAt(i) != plain.charAt(i)) {
                out[at + i] = (byte) blanked.charAt(i);
              }
            }
          }
        });
    int safe = next.length == 0 ? text.length() : Math.max(0, text.length() - longest);
    held = text.substring(safe);
    heldBlanked = Arrays.copyOfRange(out, safe, out.length);
    return Arrays.copyOf(out, safe);
  }
}
