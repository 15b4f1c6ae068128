package reprise.postgres.raw;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import reprise.model.Codec;

/**
 * A session as its first recorded statement found it.
 *
 * @param user empty for the user of production's URL, whom the test URL's user stands in for
 * @param startup the settings of its start-up packet, and the older defaults that it logged in with
 * @param settings those that it had changed since
 * @param prepared its PREPARE statements
 * @param hidden true if it held what cannot be copied: a temporary table, a lock, or a cursor that
 *     is not among {@code cursors}
 * @param unsure the custom settings that a replay may give other values. None before format 5.
 * @param changedZone true if it had changed its time zone after it read code. Never before format
 *     6.
 * @param cursors the names of those that it held. None before format 9.
 * @param fresh true if it has settings though it had sent no SQL. Never before format 12.
 * @param older the names of the defaults among {@code startup}. None before format 12.
 */
public record SessionState(
    String user,
    Map<String, String> startup,
    Map<String, String> settings,
    List<String> prepared,
    boolean hidden,
    List<String> unsure,
    Boolean changedZone,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> cursors,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) Boolean fresh,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> older) {
  /** Stands for the custom settings whose names are not known. */
  public static final String ANY_SETTING = "*";

  /** The setting that is on in a replayed session of a replica. */
  public static final String ON_A_REPLICA = "reprise.replica";

  /** Comes before the name of one whose value is known, and whose default is not. */
  public static final String DEFAULT_OF = "default of ";

  private static final Pattern OPTION =
      Pattern.compile("(?:^|\\s)(?:-c\\s*|--)([\\w.-]+)=((?:\\\\.|\\S)*)");

  public static final Codec<SessionState> CODEC = Codec.json(SessionState.class);

  public SessionState {
    unsure = Objects.requireNonNullElse(unsure, List.of());
    changedZone = Objects.requireNonNullElse(changedZone, false);
    fresh = Objects.requireNonNullElse(fresh, false);
    older = Objects.requireNonNullElse(older, List.of());
    cursors = Objects.requireNonNullElse(cursors, List.of());
  }

  public SessionState(
      String user,
      Map<String, String> startup,
      Map<String, String> settings,
      List<String> prepared,
      boolean hidden) {
    this(user, startup, settings, prepared, hidden, List.of(), false, List.of(), false, List.of());
  }

  /** All that the client's start-up set. */
  public Map<String, String> askedFor() {
    var asked = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    asked.putAll(options());
    asked.putAll(startup);
    return asked;
  }

  /** The part of that which came as command-line options. */
  public Map<String, String> options() {
    var options = new HashMap<String, String>();
    OPTION
        .matcher(startup.getOrDefault("options", ""))
        .results()
        .forEach(it -> options.put(it.group(1).replace('-', '_'), it.group(2).replace("\\", "")));
    return options;
  }

  public SessionState as(String other) {
    return new SessionState(
        other, startup, settings, prepared, hidden, unsure, changedZone, cursors, fresh, older);
  }

  public SessionState startingWith(Map<String, String> other) {
    return new SessionState(
        user, other, settings, prepared, hidden, unsure, changedZone, cursors, fresh, older);
  }

  /** Only what a replay needs, with these settings. */
  public SessionState forReplay(Map<String, String> own) {
    return new SessionState(
        user, startup, own, prepared, hidden, List.of(), false, List.of(), false, older);
  }
}
