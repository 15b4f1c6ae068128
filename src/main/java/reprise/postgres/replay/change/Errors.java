package reprise.postgres.replay.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.result.NoticeDigest;

/** Sorts errors by what can cause them. */
public final class Errors {
  /** Values, constraints, locks, and what an earlier failure in the session leaves undone. */
  private static final Pattern OF_DATA =
      Pattern.compile("(02|09|0Z|2[0-467F]|3[489B]|4[04]|5[45]|P0).*|25P02|42P0[35]");

  /** A function can fail so on a value that names something, or that it parses. */
  private static final Pattern OF_LOOKUP =
      Pattern.compile("(0A|26|3D|3F|58|XX).*|42(501|60[12]|710|809|P0[17])");

  private static final Set<String> OF_NAMES = Set.of("42703", "42883");

  /** No disk space, memory, files or connections, a failed read or write, and damaged pages. */
  private static final Pattern OF_MACHINE = Pattern.compile("53[0-3]00|58030|XX00[12]");

  /** What a read-only or missing disk gives, and the server's source files that then report it. */
  private static final Set<String> OF_FILES = Set.of("XX000", "42501", "58P01");

  private static final Set<String> STORAGE = Set.of("fd.c", "md.c", "buffile.c", "slru.c");

  public static final String ADMIN_SHUTDOWN = "57P01";
  private static final String NOT_ALLOWED = "42501";
  private static final String SYNTAX = "42601";

  /** The server's function that checks a new row against policies. */
  private static final String POLICY_CHECK = "ExecWithCheckOptions";

  private Errors() {}

  /** A capture keeps no more than the code, so production's error gets the benefit of the doubt. */
  public static Difference ofProduction(Outcome error) {
    return error.sqlState().equals(NOT_ALLOWED) ? Difference.DATA_ERROR : ofReplay(error, Map.of());
  }

  /** {@code fields} are those of its ErrorResponse. */
  public static Difference ofReplay(Outcome error, Map<Character, String> fields) {
    String state = error.sqlState();
    Difference other = OF_NAMES.contains(state) ? Difference.NAME_ERROR : Difference.SCHEMA_ERROR;
    if (isInText(fields)) {
      return state.equals(SYNTAX) ? Difference.SYNTAX_ERROR : other;
    }
    if (NoticeDigest.isByCode(error) || OF_DATA.matcher(state).matches() || isFromPolicy(fields)) {
      return Difference.DATA_ERROR;
    }
    boolean inRoutinesText = fields.containsKey('p');
    return OF_LOOKUP.matcher(state).matches() && !inRoutinesText ? Difference.LOOKUP_ERROR : other;
  }

  /**
   * Whether the server's machine failed the statement, or an administrator ended its parallel
   * worker. A handler may raise that again.
   */
  public static boolean isFault(Outcome outcome, Map<Character, String> fields) {
    String state = outcome.sqlState();
    return outcome.failed()
        && (OF_MACHINE.matcher(state).matches()
            || (state.equals(ADMIN_SHUTDOWN) && "ERROR".equals(fields.get('V')))
            || (OF_FILES.contains(state) && STORAGE.contains(fields.getOrDefault('F', ""))));
  }

  /** The server's own hint for a fault, which names a setting to raise. */
  public static String remedy(Outcome fault, Map<Character, String> fields) {
    return fields.containsKey('H') && !NoticeDigest.isByCode(fault)
        ? " (" + fields.get('H') + ")"
        : "";
  }

  public static boolean isDenial(Outcome outcome) {
    return outcome.sqlState().equals(NOT_ALLOWED);
  }

  /** The server's message does not say who lacks a right. An empty name is the URL's user. */
  public static Outcome withUser(Outcome denial, String user) {
    if (user.isEmpty()) {
      return denial;
    }
    String message =
        "%s (the session's user is %s)".formatted(new String(denial.sample(), UTF_8), user);
    return OutcomeBuilder.failed(denial.sqlState(), message, denial.micros())
        .withDigest(denial.digest());
  }

  static boolean isFromPolicy(Map<Character, String> fields) {
    return POLICY_CHECK.equals(fields.get('R'));
  }

  /** Whether it is one of the server's own data exceptions. */
  public static boolean isComputed(Outcome error) {
    return error.sqlState().startsWith("22") && !NoticeDigest.isByCode(error);
  }

  /** Whether it points into the client's own text, and so came before any row was read. */
  public static boolean isInText(Map<Character, String> fields) {
    return fields.containsKey('P') && !OF_DATA.matcher(fields.getOrDefault('C', "")).matches();
  }
}
