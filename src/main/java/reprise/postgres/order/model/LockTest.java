package reprise.postgres.order.model;

import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.sql.text.Tokens;

/** Reads a statement that only calls one function on advisory locks, and gives its result. */
public final class LockTest {
  private static final Pattern CALL =
      Pattern.compile("pg_(try_)?advisory_(xact_)?(un)?lock(_shared|_all)?");

  private static final Set<String> INTEGERS = Tokens.words("int int4 integer");

  private LockTest() {}

  /** The function, or empty for any other statement. */
  public static String function(Footprint footprint) {
    Tokens sql = footprint.effects.command();
    int name = sql.is(1, "pg_catalog", ".") ? 3 : 1;
    if (!sql.is(0, "select")
        || !sql.is(name + 1, "(")
        || !CALL.matcher(sql.name(name)).matches()
        || !footprint.effects.routines().isEmpty()) {
      return "";
    }
    Tokens arguments = sql.inside(name + 1);
    int next = name + arguments.size() + 3;
    next += sql.is(next, "::") && sql.isAny(next + 1, INTEGERS) ? 2 : 0;
    next += sql.is(next, "as") ? 2 : 0;
    return (next == sql.size() || sql.is(next, ";")) && !CALL.matcher(arguments.canonical()).find()
        ? sql.name(name)
        : "";
  }

  /** Its one cell ends the sample. It has one byte, or four as a binary integer. */
  public static boolean gave(Footprint footprint, boolean value) {
    byte[] row = footprint.call.outcome.sample();
    return (row.length == 7 || row.length == 10)
        && (value ? "t1\1" : "f0\0").indexOf(row[row.length - 1]) >= 0;
  }

  /** Whether it tried for one known lock that ends with its transaction, with that result. */
  static boolean tried(Footprint footprint, boolean granted) {
    return footprint.effects.takesAdvisoryLocks()
        && footprint.releases.size() == 1
        && footprint.releases.getFirst().isRow()
        && function(footprint).startsWith("pg_try_advisory_xact_")
        && gave(footprint, granted);
  }
}
