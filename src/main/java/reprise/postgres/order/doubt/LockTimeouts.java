package reprise.postgres.order.doubt;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.Durations;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Finds the statements whose code may have caught the end of a wait for a lock, by one of the two
 * settings that limit it. A session's shortest timeout so far counts, since a rollback or a RESET
 * may bring it back.
 */
public final class LockTimeouts {
  public enum Setting {
    LOCK_TIMEOUT,
    DEADLOCK_TIMEOUT
  }

  private static final Set<String> ROUTINES = Tokens.words("function procedure routine");

  /** Stands for a value that is computed. */
  private static final String SHORTEST = "1ms";

  /** Stands for a default, which counts anyway. */
  private static final String NONE = "0";

  private final Setting setting;
  private final String name;
  private final Pattern setInCode;
  private final Catalog catalog;

  /** The shortest that a routine may set. */
  private long ofRoutines = Long.MAX_VALUE;

  /** The shortest in a definition that the capture has run, which neither catalog need show. */
  private long ofDefinitions = Long.MAX_VALUE;

  private final Map<String, String> serverDefaults;

  public LockTimeouts(Setting setting, Catalog catalog, Map<String, String> serverDefaults) {
    this.setting = setting;
    name = setting.name().toLowerCase(Locale.ROOT);
    setInCode = Pattern.compile("(?i)\\b" + name + "\\b'*\\s*(?:=|,|to\\b)\\s*'*(\\d[\\w. ]*)?");
    this.catalog = catalog;
    this.serverDefaults = serverDefaults;
    takeRoutines(catalog);
  }

  /** Those of a later catalog count too. */
  public void takeRoutines(Catalog later) {
    ofRoutines =
        later.routines().stream().mapToLong(it -> setBy(it.body())).reduce(ofRoutines, Math::min);
  }

  /** Takes a session's next statement. Returns whether it may have caught a timeout. */
  public boolean follow(Action action, SessionDoubts session) {

    Exchange call = action.call;
    Tokens sql = action.footprint.effects.command();
    for (SettingChange change : action.footprint.effects.settingChanges()) {
      SettingChange.Evaluator arguments = CallArguments.of(call);
      if (change.name(arguments).filter(name::equals).isPresent()) {
        note(
            session,
            change.value(arguments).orElse(change instanceof SetCommand ? NONE : SHORTEST));
      }
    }
    if (action.verb != Verb.SESSION
        && (action.footprint.effects.changesSession() || action.footprint.effects.isOpaque())) {
      long inBlock = sql.is(0, "do") ? setBy(call.statement.text()) : Long.MAX_VALUE;
      session.shortestTimeouts.merge(setting, Math.min(ofRoutines, inBlock), Math::min);
    }
    if (action.verb == Verb.SCHEMA && sql.hasAny(ROUTINES)) {
      ofDefinitions = Math.min(ofDefinitions, setBy(call.statement.text()));
    }
    if (action.verb == Verb.SAVEPOINT || !mayCatchErrors(action.footprint.effects)) {
      return false;
    }
    Exchange end = action.footprint.effects.defersCode() ? action.transaction.end : null;
    long millis = Math.max(millis(call), end == null ? 0 : millis(end));
    return millis >= session.shortestTimeouts.getOrDefault(setting, Long.MAX_VALUE)
        || action.footprint.effects.routines().stream().anyMatch(it -> millis >= ofClauses(it))
        || initial(action.transaction.client.state)
            .map(LockTimeouts::limit)
            .anyMatch(it -> millis >= it);
  }

  /** Code that only locks or defines is opaque too, but all that it runs has been read. */
  private static boolean mayCatchErrors(Effects effects) {
    return effects.handlers.maySubcommit
        || (effects.isOpaque()
            && (!effects.doubts.isEmpty()
                || effects.code.definitions.stream().anyMatch(it -> it.has("cascade"))));
  }

  private long ofClauses(Catalog.Routine routine) {
    return routine.settings().stream().mapToLong(this::setBy).reduce(ofDefinitions, Math::min);
  }

  private static long millis(Exchange call) {
    return Math.max(call.outcome.micros(), call.end - call.start) / 1000;
  }

  private long setBy(String code) {
    return setInCode
        .matcher(code)
        .results()
        .mapToLong(it -> limit(Objects.requireNonNullElse(it.group(1), SHORTEST)))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<String> initial(SessionState state) {
    String user = state.user().isEmpty() ? catalog.user() : state.user();
    return Stream.concat(
        catalog.settings().stream()
            .filter(it -> it.name().equals(name) && (it.role().isEmpty() || it.role().equals(user)))
            .map(Catalog.Setting::value),
        Stream.of(serverDefaults, state.askedFor(), state.settings())
            .map(it -> it.getOrDefault(name, "0")));
  }

  private void note(SessionDoubts session, String value) {
    session.shortestTimeouts.merge(setting, limit(value), Math::min);
  }

  private static long limit(String value) {
    long millis = Durations.millis(value);
    return millis == 0 ? Long.MAX_VALUE : millis;
  }
}
