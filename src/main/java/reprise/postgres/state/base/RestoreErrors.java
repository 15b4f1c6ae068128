package reprise.postgres.state.base;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/** Reads what {@code pg_restore --verbose} says, and passes on nothing that may quote a row. */
final class RestoreErrors {
  private static final String ERROR = "pg_restore: error: ";
  private static final Pattern ENTRY = Pattern.compile("pg_restore: from TOC entry (\\d+);.*");

  /** The server's reasons that name only objects. Any other, such as a RAISE, may show a value. */
  private static final Pattern WITHOUT_VALUES =
      Pattern.compile(
          "could not create (unique index|exclusion constraint) \"[^\"]*\"$|violates [a-z"
              + " -]*constraint( \"[^\"]*\")?$|permission denied|must be (superuser|owner of|member"
              + " of role)|(?<fault>No space left on device|Disk quota exceeded|Input/output"
              + " error|out of memory|canceling statement due to user request|server closed the"
              + " connection|terminating connection)|(?<remote>has no handler|"
              + Remotes.CUT_OFF
              + ")");

  /** What only a superuser, or another role, may do. */
  private static final Pattern DENIED =
      Pattern.compile(
          "ERROR: +(must be (superuser|owner of|member of role|able to SET ROLE)|permission denied"
              + " (to (create|change|set)|for language))");

  /** Of a grant on what the user has no right to. */
  private static final Pattern NO_RIGHT = Pattern.compile("ERROR: +permission denied for ");

  private static final Pattern MISSING = Pattern.compile("ERROR: .* does not exist$");

  /**
   * Why an entry was not restored.
   *
   * @param needsAnotherServer whether it met a foreign table or a function that is cut off
   * @param isFault whether it met a passing fault of the server
   */
  record Problem(String reason, boolean needsAnotherServer, boolean isFault) {}

  /** The entries that failed for lack of a right, with their reasons. */
  final Map<TocEntry, String> denied = new LinkedHashMap<>();

  private final List<TocEntry> entries;
  private final Predicate<TocEntry> mayFail;
  private final boolean hasRows;
  private final Map<TocEntry, Problem> failed = new LinkedHashMap<>();
  private @Nullable TocEntry current;
  private @Nullable String fatal;
  private boolean ranToItsEnd;
  private boolean lacksExtension;

  /**
   * @param hasRows whether the database has rows, or is getting them
   * @param lacksExtension whether it is without one of production's
   */
  RestoreErrors(
      List<TocEntry> entries,
      Predicate<TocEntry> mayFail,
      boolean hasRows,
      boolean lacksExtension) {
    this.lacksExtension = lacksExtension;
    this.entries = entries;
    this.mayFail = mayFail;
    this.hasRows = hasRows;
  }

  /** Takes the next line, and says whether the restore may go on. */
  boolean note(String line) {
    Matcher entry = ENTRY.matcher(line);
    if (entry.matches()) {
      current =
          entries.stream().filter(it -> it.id().equals(entry.group(1))).findAny().orElse(current);
    }
    ranToItsEnd |= line.startsWith("pg_restore: warning: errors ignored on restore");
    // From version 17 on, pg_restore begins by clearing a timeout that older servers do not have.
    if (!line.startsWith(ERROR) || (current == null && line.contains("transaction_timeout"))) {
      return true;
    }
    String reason = shown(line.substring(ERROR.length()));
    if (current != null && mayFail.test(current)) {
      failed.putIfAbsent(current, new Problem(reason, has(line, "remote"), has(line, "fault")));
    } else if (current != null && (denied.containsKey(current) || isDenied(current, line))) {
      lacksExtension |= current.is("EXTENSION");
      denied.putIfAbsent(current, reason);
    } else {
      fatal = current == null ? reason : current.description() + ": " + reason;
    }
    return fatal == null;
  }

  /** An extension's comment, and the grants on its objects, go with it. */
  private boolean isDenied(TocEntry entry, String line) {
    return (DENIED.matcher(line).find() && !entry.is("TABLE DATA"))
        || (entry.is("ACL") && NO_RIGHT.matcher(line).find())
        || (lacksExtension && entry.is("ACL|COMMENT") && MISSING.matcher(line).find());
  }

  private static boolean has(String line, String group) {
    Matcher known = WITHOUT_VALUES.matcher(line);
    return known.find() && known.group(group) != null;
  }

  /** The entries that were allowed to fail and did, with their reasons. Fails if any other did. */
  Map<TocEntry, Problem> failed(boolean succeeded) {
    if (fatal != null) {
      throw Failure.failed("pg_restore failed: " + fatal);
    }
    if (!succeeded && !ranToItsEnd) {
      throw Failure.failed("pg_restore ended early: the test server's log may say why");
    }
    return failed;
  }

  private String shown(String reason) {
    if (!hasRows || (current == null && reason.startsWith("connection to server"))) {
      return reason;
    }
    return withoutValues(reason);
  }

  static String withoutValues(String reason) {
    Matcher known = WITHOUT_VALUES.matcher(reason);
    return known.find()
        ? known.group()
        : "the reason may quote a row, and is in the test server's log";
  }
}
