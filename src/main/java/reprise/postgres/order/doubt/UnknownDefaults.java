package reprise.postgres.order.doubt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reprise.postgres.raw.SessionState.DEFAULT_OF;

import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Follows which of a session's custom settings are back at a default that the capture lacks. It
 * lacks those of a session from before the start, unless every user may call {@code set_config}.
 */
final class UnknownDefaults {
  private static final Pattern RESETS_ALL = Pattern.compile("\\b(reset|discard)\\s+all\\b");
  private static final Pattern RESETS = Pattern.compile("\\b(reset|default|null)\\b");

  /** What can keep a select list from being computed. */
  private static final Set<String> CLAUSES =
      Tokens.words("from where having limit offset fetch union intersect except");

  /** As a keyword, as text and as a byte. */
  private static final Set<String> FALSE = Tokens.words("false f off no n 0 \0");

  private final Set<String> reset = new HashSet<>(0);

  /** Those of them that have another value until the open transaction ends. */
  private final Set<String> overlaid = new HashSet<>(0);

  private @Nullable CapturedTransaction open;

  /** Takes the session's next statement. */
  void follow(Action action) {
    if (!action.transaction.equals(open)) {
      overlaid.clear();
      open = null;
    }
    Effects effects = action.footprint.effects;
    if (action.failed() || !(action.verb == Verb.SESSION || effects.changesSession())) {
      return;
    }
    String command = plain(effects.command().text());
    SetCommand set = effects.setCommand().orElse(null);
    if (set != null && set.form() == SetCommand.Form.ASSIGNMENT && set.isCustom()) {
      set(set.name(), !set.local(), action.transaction);
    } else if (!effects.readsSettings()) {
      followCalls(effects.command(), action);
    }
    for (String entry : action.transaction.client.state.unsure()) {
      if (!entry.startsWith(DEFAULT_OF)) {
        continue;
      }
      String name = entry.substring(DEFAULT_OF.length());
      if (mayReset(command, name)
          || (RESETS.matcher(command).find() && isGiven(action, name))
          || action.call.arguments.stream().anyMatch(Objects::isNull)
          || effects.routines().stream()
              .map(Catalog.Routine::body)
              .anyMatch(body -> mayReset(plain(body), name))) {
        reset.add(name);
        overlaid.remove(name);
      }
    }
  }

  /** Only a {@code set_config} that is a whole item of a bare select list is sure to have run. */
  private void followCalls(Tokens sql, Action action) {
    if (!sql.is(0, "select") || sql.hasAny(CLAUSES)) {
      return;
    }
    SettingChange.Evaluator arguments = CallArguments.of(action.call);
    for (Tokens item : sql.slice(1, sql.find(1, Set.of(";"))).split(",")) {
      Tokens whole = item.slice(item.is(0, "pg_catalog", ".") ? 2 : 0, item.find(0, Set.of("as")));
      SetConfigCall call = SetConfigCall.at(whole, 0).orElse(null);
      if (call != null
          && whole.size() == call.arguments().size() + 3
          && call.hasAllArguments()
          && call.value(arguments).isPresent()) {
        String local = arguments.valueOf(call.localArgument()).orElse(call.localArgument().text());
        call.name(arguments)
            .ifPresent(it -> set(plain(it), FALSE.contains(plain(local)), action.transaction));
      }
    }
  }

  private void set(String name, boolean forSession, CapturedTransaction transaction) {
    if (transaction.rollsBackTo) {
      return;
    }
    if (forSession && transaction.keepsSettings) {
      reset.remove(name);
    } else {
      overlaid.add(name);
      open = transaction;
    }
  }

  /** The settings that may have such a default in the latest statement. */
  Stream<String> inForce() {
    return reset.stream().filter(it -> !overlaid.contains(it));
  }

  /** A statement's literals may be among its arguments, and not in its text. */
  private static boolean isGiven(Action action, String name) {
    return action.call.arguments.stream()
        .anyMatch(it -> it != null && plain(new String(it, UTF_8)).contains(name));
  }

  private static boolean mayReset(String code, String name) {
    return RESETS_ALL.matcher(code).find() || (code.contains(name) && RESETS.matcher(code).find());
  }

  private static String plain(String code) {
    return code.toLowerCase(Locale.ROOT).replace("\"", "").replace(" . ", ".");
  }
}
