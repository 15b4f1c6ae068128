package reprise.postgres.replay.change;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Channels;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;

/** Finds the routines that may send notifications, and the tables whose triggers do. */
public final class Notifiers {
  private final Map<String, Set<String>> channels = new HashMap<>();
  private final Map<String, Set<String>> callers = new HashMap<>();

  private Notifiers() {}

  /** Their channels in any of the catalogs, by their names. */
  public static Map<String, Set<String>> of(Catalog... catalogs) {
    var notifiers = new Notifiers();
    // The trigger function of the extension tcn.
    notifiers.sends("triggered_change_notification", Channels.ANY);
    for (Catalog catalog : catalogs) {
      catalog.routines().forEach(notifiers::read);
      for (Catalog.Relation table : catalog.relations()) {
        table.triggers().forEach(trigger -> notifiers.calls(table.name(), trigger.routine()));
      }
    }
    return notifiers.channels;
  }

  /** The changed and dropped rules and views that may notify, which a catalog does not show. */
  static List<String> changedRules(AsRestored restored) {
    return Stream.of(restored.replaced(), restored.changed())
        .flatMap(it -> it.only("rule").all().stream())
        .filter(it -> it.text().matches("(?s).*(\\sNOTIFY |\\bpg_notify\\().*"))
        .map(
            it ->
                "the changed rule %s sends notifications, which were not compared"
                    .formatted(it.id()))
        .distinct()
        .toList();
  }

  private void read(Catalog.Routine routine) {
    Tokens code = Tokens.of(routine.body());
    for (int i = 0; i < code.size(); i++) {
      if (code.is(i, "pg_notify", "(")) {
        boolean constant = code.is(i + 3, ",") || code.is(i + 3, "::", "text", ",");
        sends(routine.name(), constant ? code.string(i + 2) : Channels.ANY);
      } else if (code.is(i, "notify") && (i == 0 || code.isAny(i - 1, Tokens.BEFORE_COMMAND))) {
        sends(routine.name(), code.name(i + 1));
      } else if (code.string(i).toLowerCase(Locale.ROOT).contains("notify")
          && code.has("execute")) {
        sends(routine.name(), Channels.ANY);
      } else if (code.is(i + 1, "(")) {
        calls(routine.name(), code.name(i));
      }
    }
  }

  private void calls(String caller, String routine) {
    callers.computeIfAbsent(routine, _ -> new HashSet<>()).add(caller);
    Set.copyOf(channels.getOrDefault(routine, Set.of())).forEach(channel -> sends(caller, channel));
  }

  private void sends(String name, String channel) {
    if (channels.computeIfAbsent(name, _ -> new HashSet<>()).add(channel)) {
      callers.getOrDefault(name, Set.of()).forEach(caller -> sends(caller, channel));
    }
  }
}
