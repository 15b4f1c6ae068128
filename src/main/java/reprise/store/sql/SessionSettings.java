package reprise.store.sql;

import static java.util.Locale.ROOT;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.TimeZones;

/** A session's settings. Immutable, so a rollback goes back to an earlier value. */
public final class SessionSettings {
  /** The name as SHOW spells it, and the values that the store can honour. */
  private record Known(String name, String initial, Pattern accepted, Use use) {}

  private enum Use {
    /** Every accepted value means the same as the initial one. */
    FIXED,
    SWITCH,
    TEXT
  }

  private static final String ON = "on|true|yes|1";
  private static final String OFF = "off|false|no|0";
  private static final String LEVELS = "repeatable read|read committed|read uncommitted";
  private static final List<String> REPORTED =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "default_transaction_read_only",
          "integer_datetimes",
          "IntervalStyle",
          "server_encoding",
          "server_version",
          "standard_conforming_strings",
          "TimeZone");
  private static final Map<String, Known> KNOWN =
      index(
          text("application_name", ""),
          text("TimeZone", "UTC"),
          text("extra_float_digits", "1"),
          text("client_min_messages", "notice"),
          text("IntervalStyle", "postgres"),
          text("synchronous_commit", "on"),
          text("lock_timeout", "0"),
          toggle("default_transaction_read_only"),
          toggle("transaction_read_only"),
          fixed("client_encoding", "UTF8", "utf8|unicode|sqlascii"),
          fixed("DateStyle", "ISO, MDY", "iso(, ?(mdy|dmy|ymd))?"),
          fixed("standard_conforming_strings", "on", ON),
          fixed("bytea_output", "hex", "hex"),
          fixed("search_path", "\"$user\", public", "(\"?\\$user\"?, ?)?public"),
          fixed("statement_timeout", "0", "0"),
          fixed("idle_in_transaction_session_timeout", "0", "0"),
          fixed("default_transaction_isolation", "repeatable read", LEVELS),
          fixed("transaction_isolation", "repeatable read", LEVELS),
          fixed("integer_datetimes", "on", ON),
          fixed("server_encoding", "UTF8", "utf8"),
          fixed("server_version", "15.0", "15\\.0"),
          fixed("server_version_num", "150000", "150000"),
          fixed("max_identifier_length", "63", "63"));

  public static final SessionSettings DEFAULTS =
      new SessionSettings(Map.of(), Map.of(), ZoneOffset.UTC);

  private final Map<String, String> first;
  private final Map<String, String> values;
  private final ZoneId zone;

  private SessionSettings(Map<String, String> first, Map<String, String> values, ZoneId zone) {
    this.first = first;
    this.values = values;
    this.zone = zone;
  }

  /** Makes the present values those that RESET goes back to. Call it after the startup message. */
  public SessionSettings asFirst() {
    return new SessionSettings(values, values, zone);
  }

  /**
   * Sets a value, or resets it if null. The name "all" resets every one.
   *
   * @throws SqlError if the store cannot honour it
   */
  public SessionSettings with(String name, @Nullable String value) {
    String key = name.toLowerCase(ROOT);
    var changed = new TreeMap<>(values);
    if (value != null) {
      changed.put(key, canonical(key, value));
    } else if (key.equals("all")) {
      changed = new TreeMap<>(first);
    } else {
      changed.put(key, first.getOrDefault(key, key.contains(".") ? "" : known(key).initial));
    }
    if (changed.size() > 1000) {
      throw new SqlError(SqlError.LIMIT_EXCEEDED, "a session can have at most 1000 settings");
    }
    return new SessionSettings(
        first, changed, TimeZones.parse(changed.getOrDefault("timezone", "UTC")));
  }

  /** The value that SHOW returns, in one text column named {@link #label}. */
  public String show(String name) {
    String key = name.toLowerCase(ROOT);
    String value = values.get(key);
    if (value == null && key.equals("transaction_read_only")) {
      return show("default_transaction_read_only");
    }
    return value != null ? value : known(key).initial;
  }

  public static String label(String name) {
    Known known = KNOWN.get(name.toLowerCase(ROOT));
    return known == null ? name : known.name;
  }

  /** What a client is told in ParameterStatus messages, at the start and when it changes. */
  public Map<String, String> reported() {
    var reported = new LinkedHashMap<String, String>();
    REPORTED.forEach(name -> reported.put(name, show(name)));
    return reported;
  }

  public ZoneId zone() {
    return zone;
  }

  public boolean readOnly() {
    return !values.isEmpty() && show("transaction_read_only").equals("on");
  }

  private static String canonical(String key, String value) {
    if (key.contains(".")) {
      return value;
    }
    Known known = known(key);
    // PostgreSQL ignores all but the letters and digits of an encoding's name.
    String bare = key.equals("client_encoding") ? value.replaceAll("\\P{Alnum}", "") : value;
    if (!known.accepted.matcher(bare).matches()) {
      throw SqlError.unsupported(known.name + " = " + value);
    }
    return switch (known.use) {
      case FIXED -> known.initial;
      case SWITCH -> value.toLowerCase(ROOT).matches(ON) ? "on" : "off";
      case TEXT -> value;
    };
  }

  private static Known known(String key) {
    Known known = KNOWN.get(key);
    if (known == null) {
      throw SqlError.unsupported("the setting \"" + key + "\"");
    }
    return known;
  }

  private static Known text(String name, String initial) {
    return new Known(name, initial, Pattern.compile("(?s).*"), Use.TEXT);
  }

  private static Known toggle(String name) {
    return new Known(name, "off", Pattern.compile("(?i)" + ON + "|" + OFF), Use.SWITCH);
  }

  private static Known fixed(String name, String value, String accepted) {
    return new Known(name, value, Pattern.compile("(?i)" + accepted), Use.FIXED);
  }

  private static Map<String, Known> index(Known... settings) {
    var byKey = new TreeMap<String, Known>();
    for (Known known : settings) {
      byKey.put(known.name.toLowerCase(ROOT), known);
    }
    return byKey;
  }
}
