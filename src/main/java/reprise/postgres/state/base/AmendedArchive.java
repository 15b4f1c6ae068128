package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.NameResolution;

/**
 * Puts the commands of a {@link NameResolution} around a dump's definitions, for which pg_restore
 * has no option. It sends each entry as one query, and so as one transaction.
 *
 * <p>In every version of the custom format, a number is a sign and four bytes, low ones first, and
 * a string is its length and its bytes. A dump that is piped has no offsets.
 */
final class AmendedArchive {
  private static final int NUMBER = 5;

  /**
   * An entry's ID, a zero since it has no rows, and its catalog's and its own OID as strings. Its
   * name, kind, section and definition follow.
   */
  private static final Pattern ENTRY =
      Pattern.compile("(?s)\\x00(?=.{4}\\x00{6}.\\x00{3}(\\d+)\\x00.\\x00{3}(\\d+)\\x00)");

  private static final Pattern ENCODING = Pattern.compile("SET client_encoding = '(\\w+)';");

  private final Database server;

  /** One character for each byte. */
  private final String dump;

  private AmendedArchive(Database server, Archive archive) {
    this.server = server;
    dump = archive.stream().map(it -> new String(it, ISO_8859_1)).collect(joining());
  }

  /** {@code entries} are those of the archive's that define something. */
  static Archive of(
      Archive archive, List<TocEntry> entries, NameResolution names, Database server) {
    var wanted = new HashMap<String, TocEntry>();
    entries.stream()
        .filter(it -> !resolving(it, names).before(it.oid()).isEmpty())
        .forEach(it -> wanted.put(it.key(), it));
    if (wanted.isEmpty()) {
      return archive;
    }
    byte[] amended = new AmendedArchive(server, archive).amend(wanted, names).getBytes(ISO_8859_1);
    return new Archive(1, _ -> amended);
  }

  /** A check that has an entry of its own comes after the rows, and is run on them. */
  private static NameResolution resolving(TocEntry entry, NameResolution names) {
    return entry.is("CHECK CONSTRAINT") ? names.hidingNothing() : names;
  }

  private String amend(Map<String, TocEntry> wanted, NameResolution names) {
    var amended = new StringBuilder();
    int copied = 0;
    for (Matcher entry = ENTRY.matcher(dump); entry.find(); ) {
      TocEntry found =
          wanted.remove(numberAt(entry.start()) + "; " + entry.group(1) + " " + entry.group(2));
      if (found != null) {
        NameResolution own = resolving(found, names);
        int at = pastString(pastString(entry.end(2))) + NUMBER;
        String definition =
            encoded(own.before(found.oid()))
                + dump.substring(at + NUMBER, pastString(at))
                + encoded(own.after(found.oid()));
        amended.append(dump, copied, at).append('\0');
        for (int place = 0; place < 4; place++) {
          amended.append((char) (definition.length() >> (8 * place) & 0xff));
        }
        amended.append(definition);
        copied = pastString(at);
      }
    }
    if (!wanted.isEmpty()) {
      throw Failure.failed("the base's dump has a format that Reprise does not know");
    }
    return amended.append(dump, copied, dump.length()).toString();
  }

  /** A negative one, which stands for no string, counts as zero. */
  private int numberAt(int at) {
    int number = 0;
    for (int place = 4; place > 0; place--) {
      number = number << 8 | dump.charAt(at + place);
    }
    return dump.charAt(at) == 0 ? number : 0;
  }

  private int pastString(int at) {
    return at + NUMBER + numberAt(at);
  }

  private String encoded(List<String> commands) {
    String text = commands.stream().map(it -> "\n" + it + ";\n").collect(joining());
    if (US_ASCII.newEncoder().canEncode(text)) {
      return text;
    }
    String encoding = ENCODING.matcher(dump).results().findFirst().orElseThrow().group(1);
    return new String(server.bytes("SELECT convert_to(?, ?::name)", text, encoding), ISO_8859_1);
  }
}
