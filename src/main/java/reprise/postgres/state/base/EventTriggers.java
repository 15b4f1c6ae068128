package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.connection.Database;

/** The event triggers that Reprise's own logins and schema changes would set off to some effect. */
public final class EventTriggers {
  private static final Pattern WRITES =
      Pattern.compile("(?i)\\b(insert|update|delete|merge|truncate|execute)\\b");
  private static final Pattern RAISES = Pattern.compile("(?i)\\b(raise|assert)\\b");
  private static final Pattern ALTERS_SESSION =
      Pattern.compile(
          "(?is)\\b(set_config|reset|pg_temp|temp|temporary|listen|prepare|execute|pg_\\w*advisory_lock\\w*)\\b|([;$]|\\b(begin|then|else|loop))(?>\\s|--[^\\n"
              + "]*|/\\*.*?\\*/)*+set\\b");

  /** No setting mutes these on every version. */
  private static final String UNMUTED =
      """
      SELECT evtname, proname, evtevent, evtenabled FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
      WHERE (evtenabled IN ('A', 'R') OR evtevent = 'login' AND evtenabled = 'O')
      """;

  private EventTriggers() {}

  /**
   * Disables those on logins that write. What they wrote on production belongs to no request, so a
   * replay applies it as it does any write past the gateways. The others then fire only on an
   * origin. Returns, in words, what that leaves out.
   */
  static List<String> mute(Database database) {
    return mute(database, UNMUTED);
  }

  /** As {@link #mute}, for those on logins that the user may alter. */
  public static List<String> muteLogins(Database database) {
    return mute(database, UNMUTED + " AND evtevent = 'login' AND pg_has_role(evtowner, 'USAGE')");
  }

  private static List<String> mute(Database database, String query) {
    var leftOut = new ArrayList<String>();
    List<List<String>> triggers = database.rows(query);
    if (triggers.isEmpty()) {
      return leftOut;
    }
    RestoredCode routines = RestoredCode.of(database).only("routine");
    Set<String> writers = reaching(routines, WRITES);
    Set<String> raisers = reaching(routines, RAISES);
    Set<String> setters = reaching(routines, ALTERS_SESSION);
    for (List<String> trigger : triggers) {
      String name = trigger.get(0);
      String routine = trigger.get(1);
      String alter = "ALTER EVENT TRIGGER " + Database.quote(name);
      if (!trigger.get(2).equals("login")) {
        if (writers.contains(routine) || raisers.contains(routine)) {
          database.execute(alter + (trigger.get(3).equals("A") ? " ENABLE" : " DISABLE"));
          leftOut.add(
              "the event trigger %s under session_replication_role = replica".formatted(name));
        }
      } else if (writers.contains(routine)) {
        database.execute(alter + " DISABLE");
        if (setters.contains(routine)) {
          leftOut.add("what the login trigger %s does to a session".formatted(name));
        }
      }
    }
    return leftOut;
  }

  private static Set<String> reaching(RestoredCode routines, Pattern words) {
    return routines.withUsers(
        routines.all().stream()
            .filter(it -> words.matcher(it.text()).find())
            .map(RestoredCode.Definition::name)
            .toList());
  }
}
