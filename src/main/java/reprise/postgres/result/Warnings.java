package reprise.postgres.result;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.pgwire.Backend;

/**
 * The server's own warnings, and its notices about schema changes, as a sorted list of distinct
 * SQLSTATEs. Their wording varies with the version and the locale, and their number with how often
 * a statement is analysed.
 */
public final class Warnings {
  private static final String OF_TEXT = " about its text";
  private static final String AS_NOTICE = " as a notice";

  /** Stands for any other notices from within code. Plan caches decide how many there are. */
  private static final String MINOR = "minor notices";

  /** Where the server tells what a schema change has skipped, merged or dropped besides. */
  private static final Pattern OF_SCHEMA =
      Pattern.compile(
          ".*cmds\\.c|(dependency|index|heap|createas|extension|parse_utilcmd|pg_enum)\\.c");

  /** Transaction blocks, which a replay makes by itself, and the server's resources and setup. */
  private static final Pattern OF_SURROUNDINGS = Pattern.compile("(08|25|5.|F0|XX).*");

  /** Where the server warns of wraparound, collation versions, standbys and other processes. */
  private static final Set<String> OF_SERVER_STATE =
      Set.of(
          "varsup.c",
          "multixact.c",
          "vacuumlazy.c",
          "pg_locale.c",
          "syncrep.c",
          "signalfuncs.c",
          "pgstat.c",
          "vacuum_set_xid_limits",
          "vacuum_get_cutoffs",
          "vac_truncate_clog");

  private Warnings() {}

  /** Adds a message, if it is one that a replay must get too. */
  public static List<String> with(List<String> warnings, Backend.Report notice) {
    Map<Character, String> fields = notice.fields();
    String state = notice.sqlState();
    boolean ofText = state.startsWith("22") || fields.containsKey('P') || fields.containsKey('p');
    // A session reads a routine's text only once, which may have been before the capture.
    boolean inRoutine = fields.containsKey('W') || fields.containsKey('p');
    if ("NOTICE".equals(fields.get('V'))) {
      if (OF_SCHEMA.matcher(fields.getOrDefault('F', "")).matches()) {
        return both(warnings, List.of(state + AS_NOTICE));
      }
      // What a statement's own text causes is the same on both sides.
      boolean minor = fields.containsKey('W') && NoticeDigest.of(notice) == NoticeDigest.NONE;
      return minor ? both(warnings, List.of(MINOR)) : warnings;
    }
    if (!"WARNING".equals(fields.get('V'))
        || NoticeDigest.of(notice) != NoticeDigest.NONE
        || (ofText && inRoutine)
        || OF_SURROUNDINGS.matcher(state).matches()
        || OF_SERVER_STATE.contains(fields.getOrDefault('F', ""))
        || OF_SERVER_STATE.contains(fields.getOrDefault('R', ""))) {
      return warnings;
    }
    return both(warnings, List.of(ofText ? state + OF_TEXT : state));
  }

  /** Whether code has made the server send a notice that cannot be compared. */
  public static boolean hasMinor(List<String> warnings) {
    return warnings.contains(MINOR);
  }

  public static List<String> both(List<String> first, List<String> second) {
    return second.isEmpty()
        ? first
        : Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }

  /** Only the notices about schema changes, or only the warnings. */
  public static List<String> only(boolean notices, List<String> all) {
    return all.isEmpty()
        ? all
        : all.stream()
            .filter(it -> !it.equals(MINOR) && it.endsWith(AS_NOTICE) == notices)
            .toList();
  }

  /** Leaves out notices, and the warnings that only a Parse gives. */
  public static List<String> ofRunning(List<String> warnings) {
    return warnings.isEmpty()
        ? warnings
        : only(false, warnings).stream().filter(it -> !it.endsWith(OF_TEXT)).toList();
  }
}
