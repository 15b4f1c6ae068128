package reprise.postgres.gateway.record;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.SessionState;
import reprise.postgres.state.describe.CustomSettings;

/**
 * Tells what a session has set from what it has of its server. A replay sets the first again, and
 * must leave the second to the test server, whose defaults may be the change under test.
 */
final class OwnSettings {
  private static final String DATE_STYLE = "DateStyle";

  /** A pooler sets these for each client, to the server's value if the client gave none. */
  static final List<String> OF_A_POOLER =
      List.of("datestyle", "intervalstyle", "timezone", "standard_conforming_strings");

  private static final Pattern NAMED = Pattern.compile(DATE_STYLE, Pattern.CASE_INSENSITIVE);

  /** What may give DateStyle an order of day and month. */
  private static final Pattern ORDER =
      Pattern.compile("(?i)\\$|\\b(mdy|dmy|ymd|us|(non)?euro\\w*|german)\\b");

  private static final Pattern SETS_ROLE =
      Pattern.compile("(?i)\\bset(\\s+session)?\\s+\"?role\\b|set_config\\s*\\(\\s*'role'");

  private static final Pattern UPDATE = Pattern.compile("(?i)\\bupdate\\b");

  final Map<String, String> settings;
  final Map<String, String> resets;

  /** {@code asked} has the settings of the client's start-up. */
  OwnSettings(Probes.Held held, Map<String, String> asked, SessionMemory memory, Hazards hazards) {
    settings = new LinkedHashMap<>(held.settings());
    resets = new LinkedHashMap<>(held.resets());
    held.settings()
        .forEach(
            (name, value) -> {
              boolean untouched = !asked.containsKey(name) && !memory.hasSentSql;
              if (untouched && value.equals(resets.get(name))) {
                settings.remove(name);
              }
            });
    settings
        .entrySet()
        .removeIf(
            it ->
                isServers(it, hazards)
                    && !asked.containsKey(it.getKey())
                    && memory.customSettings.stream().noneMatch(it.getKey()::equalsIgnoreCase)
                    && isAtItsDefault(it, held));
    if (!memory.ordersDates
        && !memory.computesSettings
        && !ORDER.matcher(asked.getOrDefault(DATE_STYLE, "")).find()) {
      leaveOrderOfDates();
    }
  }

  /** An UPDATE may set a column of that name. */
  static boolean maySetRole(String sql) {
    return (sql.contains("role") || sql.contains("ROLE"))
        && Stream.of(sql.split(";"))
            .anyMatch(it -> SETS_ROLE.matcher(it).find() && !UPDATE.matcher(it).find());
  }

  static boolean mayOrderDates(String sql) {
    return (sql.contains("tyle") || sql.contains("TYLE"))
        && NAMED.matcher(sql).find()
        && ORDER.matcher(sql).find();
  }

  /** The server lists no custom setting, and so does not say that its files gave the value. */
  private static boolean isServers(Map.Entry<String, String> setting, Hazards hazards) {
    String name = setting.getKey().toLowerCase(Locale.ROOT);
    return CustomSettings.digestOf(name, setting.getValue()).equals(hazards.custom().get(name));
  }

  private static boolean isAtItsDefault(Map.Entry<String, String> setting, Probes.Held held) {
    String name = setting.getKey().toLowerCase(Locale.ROOT);
    return setting.getValue().equals(held.defaults().get(name))
        || held.unset().contains(SessionState.DEFAULT_OF + name);
  }

  /**
   * The server shows a style such as ISO together with its own order. A pooler gives the client's
   * by SET, which keeps a database's order, and a replay's start-up would not.
   */
  private void leaveOrderOfDates() {
    String order =
        Objects.requireNonNullElse(resets.remove(DATE_STYLE), "").replaceFirst("^\\w+", "");
    // German alone chooses an order.
    settings.computeIfPresent(
        DATE_STYLE, (_, value) -> value.startsWith("German") ? value : value.replace(order, ""));
  }
}
