package reprise.postgres.state.base;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** A line of a dump's table of contents, as {@code pg_restore --list} prints it. */
record TocEntry(String line) {
  private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

  /** {@code kinds} is a pattern, such as {@code INDEX|FK CONSTRAINT}. */
  boolean is(String kinds) {
    return PATTERNS
        .computeIfAbsent(kinds, _ -> Pattern.compile("(" + kinds + ") "))
        .matcher(description())
        .lookingAt();
  }

  /** Its number in the dump. */
  String id() {
    return line.substring(0, line.indexOf(';'));
  }

  /** Its number, and its catalog's and its own OID. */
  String key() {
    return line.substring(0, line.length() - description().length() - 1);
  }

  /** The object's OID on production. */
  long oid() {
    return Long.parseLong(line.split(" ", 4)[2]);
  }

  /** Its kind, schema, name and owner. */
  String description() {
    return line.split(" ", 4)[3];
  }
}
