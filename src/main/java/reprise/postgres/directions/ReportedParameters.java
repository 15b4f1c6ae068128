package reprise.postgres.directions;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.Tokens;

/**
 * The settings whose values a server reports to its client, at the login and when they change. A
 * client's own statements set them as in production, which leaves their defaults and changed code.
 */
public final class ReportedParameters {
  /** Those that a session can set, each with the first version that reports it. */
  private static final Map<String, Integer> SINCE =
      Map.of(
          "application_name", 0,
          "client_encoding", 0,
          "DateStyle", 0,
          "IntervalStyle", 0,
          "TimeZone", 0,
          "standard_conforming_strings", 0,
          "session_authorization", 0,
          "default_transaction_read_only", 14,
          "scram_iterations", 16,
          "search_path", 18);

  /** Stands for a setting whose name is computed, and so may be any. */
  public static final String COMPUTED = "?";

  /** Dynamic SQL that breaks off before the end of the setting's name. */
  private static final Pattern UNFINISHED =
      Pattern.compile("(?is)\\s*(re)?set\\s+((local|session)\\s+)?\"?\\w*(%.*)?");

  public final Set<String> names;

  /** Those that production's clients were told. */
  public ReportedParameters(Catalog production) {
    int version = Objects.requireNonNullElse(production.majorVersion(), 0);
    names =
        SINCE.keySet().stream()
            .filter(name -> SINCE.getOrDefault(name, 0) <= version)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Those that a session's start-up did not set. */
  public static Set<String> leftToDefaults(SessionState state) {
    Map<String, String> asked = state.askedFor();
    return SINCE.keySet().stream().filter(it -> !asked.containsKey(it)).collect(Collectors.toSet());
  }

  /** Two servers' installations may name one time zone differently, as UTC and Etc/UTC. */
  public static boolean areAlike(String name, String before, String after) {
    try {
      return before.equalsIgnoreCase(after)
          || (name.equals("TimeZone")
              && ZoneId.of(before).getRules().equals(ZoneId.of(after).getRules()));
    } catch (DateTimeException unknownZone) {
      return false;
    }
  }

  /**
   * The command or call at the index, if it sets one of them.
   *
   * @param inBody false for a routine's own SET clause, which ends with the call
   */
  public Optional<String> setAt(Tokens sql, int index, boolean inBody) {
    SetConfigCall call = SetConfigCall.at(sql, index).orElse(null);
    if (call != null && has(call.nameArgument().string(0))) {
      return Optional.of(call.arguments().canonical());
    }
    if (inBody && computesName(sql, index)) {
      return Optional.of(COMPUTED);
    }
    if (!inBody || (index > 0 && !sql.isAny(index - 1, Tokens.BEFORE_COMMAND))) {
      return Optional.empty();
    }
    return SetCommand.of(sql.from(index))
        .filter(this::isChangedBy)
        .map(_ -> sql.slice(index, sql.find(index, Set.of(";"))).canonical());
  }

  private boolean isChangedBy(SetCommand set) {
    return switch (set.name()) {
      case SetCommand.ALL -> set.form() == SetCommand.Form.RESET;
      case "characteristics" -> has("default_transaction_read_only");
      default -> has(set.name());
    };
  }

  /** A name with a dot is the application's own, and a SET after other text is an UPDATE's. */
  private static boolean computesName(Tokens sql, int index) {
    if (sql.is(index, "set_config", "(")) {
      String start = sql.string(index + 2);
      boolean whole =
          !start.isEmpty() && (sql.is(index + 3, ",") || sql.is(index + 3, "::", "text", ","));
      return !whole && !start.contains(".");
    }
    String text = sql.string(index);
    return UNFINISHED.matcher(text).matches()
        && !sql.is(index - 1, "||")
        && (text.contains("%") || sql.is(index + 1, "||") || sql.is(index + 1, ","));
  }

  private boolean has(String name) {
    return names.stream().anyMatch(name::equalsIgnoreCase);
  }
}
