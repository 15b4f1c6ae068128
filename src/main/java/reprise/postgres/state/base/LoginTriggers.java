package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.connection.Database;

/**
 * Login triggers that write. Reprise's own logins would set them off, and what they wrote on
 * production belongs to no request, so a replay applies it as it does any write past the gateways.
 */
public final class LoginTriggers {
  private static final Pattern WRITES =
      Pattern.compile("(?i)\\b(insert|update|delete|merge|truncate|execute)\\b");
  private static final Pattern ALTERS_SESSION =
      Pattern.compile(
          "(?i)\\b(set_config|pg_temp|temp|temporary|listen|prepare|execute)\\b|(;|\\b(begin|then|else|loop))\\s+set\\b");

  private LoginTriggers() {}

  /** Returns, in words, what else that leaves out. */
  public static List<String> disableWriters(Database database) {
    var leftOut = new ArrayList<String>();
    List<String> enabled =
        database.column(
            "SELECT evtname FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D'");
    if (enabled.isEmpty()) {
      return leftOut;
    }
    RestoredCode code = RestoredCode.of(database);
    Set<String> writers = reaching(code, WRITES);
    Set<String> setters = reaching(code, ALTERS_SESSION);
    for (RestoredCode.Definition trigger : code.only("login trigger").all()) {
      if (enabled.contains(trigger.id()) && trigger.mayUse(writers)) {
        database.execute("ALTER EVENT TRIGGER %s DISABLE".formatted(Database.quote(trigger.id())));
        if (trigger.mayUse(setters)) {
          leftOut.add("what the login trigger %s does to a session".formatted(trigger.id()));
        }
      }
    }
    return leftOut;
  }

  private static Set<String> reaching(RestoredCode code, Pattern words) {
    RestoredCode routines = code.only("routine");
    return routines.withUsers(
        routines.all().stream()
            .filter(it -> words.matcher(it.text()).find())
            .map(RestoredCode.Definition::name)
            .toList());
  }
}
