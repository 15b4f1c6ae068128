package reprise.postgres.order.doubt;

import static reprise.postgres.raw.SessionState.ANY_SETTING;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.SettingNames;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.Tokens;

/**
 * Finds the reads of custom settings that a session brought from before the start, and that the
 * capture lacks. The server lists none, so a gateway gets only those whose names it can guess.
 */
final class EarlierSettings {
  private final SettingNames names;

  EarlierSettings(Catalog catalog) {
    names = new SettingNames(catalog);
  }

  /** Takes a session's next statement. Returns whether it may read such a setting. */
  boolean follow(Action action, SessionDoubts session) {
    SessionState state = action.transaction.client.state;
    // Only a session that was open at the start has settings.
    boolean any =
        state.unsure().contains(ANY_SETTING) || (names.setsOthers() && !state.settings().isEmpty());
    Effects effects = action.footprint.effects;
    if (!any && state.unsure().isEmpty()) {
      return false;
    }
    session.unknownDefaults.follow(action);
    if (!effects.readsSettings()) {
      if (effects.changesSession() && !action.failed()) {
        namedBy(action).stream()
            .filter(it -> !it.equals(ANY_SETTING))
            .forEach(session.ownSettings::add);
      }
      return false;
    }
    List<String> named = namedBy(action);
    Stream<String> uncopied =
        state.unsure().stream()
            .filter(
                it -> !it.startsWith(SessionState.DEFAULT_OF) && !session.ownSettings.contains(it));
    return Stream.concat(uncopied, session.unknownDefaults.inForce())
            .anyMatch(
                it -> named.contains(it) || named.contains(ANY_SETTING) || names.spelt.contains(it))
        || (any
            && (names.readsOthers()
                || !named.stream().allMatch(it -> isKnown(it, state, session))));
  }

  private boolean isKnown(String name, SessionState state, SessionDoubts session) {
    return names.spelt.contains(name)
        || state.settings().containsKey(name)
        || session.ownSettings.contains(name);
  }

  private List<String> namedBy(Action action) {
    Tokens sql = action.footprint.effects.command();
    var named = new ArrayList<String>();
    for (int i = 0; i < sql.size(); i++) {
      String function = sql.name(i);
      if (sql.is(i + 1, "(") && names.takesName(function)) {
        named.addAll(
            sql.inside(i + 1).split(",").stream()
                .findFirst()
                .flatMap(it -> CallArguments.valueOf(it, action.call))
                .map(word -> names.meantBy(function, word))
                .orElse(List.of(ANY_SETTING)));
      }
    }
    return named;
  }
}
