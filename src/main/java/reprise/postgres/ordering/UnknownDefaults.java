package reprise.postgres.ordering;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reprise.postgres.raw.SessionState.DEFAULT_OF;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Effects;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/**
 * Follows which of a session's custom settings are back at a default that the capture lacks. It
 * lacks those of a session from before the start, unless every user may call {@code set_config}.
 */
final class UnknownDefaults {
  private static final Pattern RESETS_ALL = Pattern.compile("\\b(reset|discard)\\s+all\\b");
  private static final Pattern RESETS = Pattern.compile("\\b(reset|default|null)\\b");
  private static final Pattern SETS =
      Pattern.compile("set\\s+(?:session\\s+|(local)\\s+)?(\\w+\\.[\\w.]+)\\s*(=|to\\b)");

  /** What can keep a select list from being computed. */
  private static final Set<String> CLAUSES =
      Tokens.words("from where having limit offset fetch union intersect except");

  /** As a keyword, as text and as a byte. */
  private static final Set<String> FALSE = Tokens.words("false f off no n 0 \0");

  private final Set<String> reset = new HashSet<>(0);

  /** Those of them that have another value until the open transaction ends. */
  private final Set<String> overlaid = new HashSet<>(0);

  private @Nullable Transaction open;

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
    Matcher set = SETS.matcher(command);
    if (set.lookingAt()) {
      set(set.group(2), set.group(1) == null, action.transaction);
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
    for (Tokens item : sql.slice(1, sql.find(1, Set.of(";"))).split(",")) {
      Tokens call = item.slice(item.is(0, "pg_catalog", ".") ? 2 : 0, item.find(0, Set.of("as")));
      Tokens inside = call.inside(1);
      List<Tokens> given = inside.split(",");
      if (call.is(0, "set_config", "(")
          && call.size() == inside.size() + 3
          && given.size() == 3
          && Arguments.valueOf(given.get(1), action.call).isPresent()) {
        String local = Arguments.valueOf(given.get(2), action.call).orElse(given.get(2).text());
        Arguments.valueOf(given.get(0), action.call)
            .ifPresent(it -> set(plain(it), FALSE.contains(plain(local)), action.transaction));
      }
    }
  }

  private void set(String name, boolean forSession, Transaction transaction) {
    if (transaction.rollsBackTo) {
      return;
    }
    if (forSession && transaction.committed) {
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
