package reprise.postgres.ordering;

import static reprise.postgres.raw.SessionState.DEFAULT_OF;

import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Effects;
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
    if (set.lookingAt() && !action.transaction.rollsBackTo) {
      if (set.group(1) == null && action.transaction.committed) {
        reset.remove(set.group(2));
      } else {
        overlaid.add(set.group(2));
        open = action.transaction;
      }
    }
    for (String entry : action.transaction.client.state.unsure()) {
      if (!entry.startsWith(DEFAULT_OF)) {
        continue;
      }
      String name = entry.substring(DEFAULT_OF.length());
      if (mayReset(command, name)
          || action.call.arguments.stream().anyMatch(Objects::isNull)
          || effects.routines().stream()
              .map(Catalog.Routine::body)
              .anyMatch(body -> mayReset(plain(body), name))) {
        reset.add(name);
        overlaid.remove(name);
      }
    }
  }

  /** The settings that may have such a default in the latest statement. */
  Stream<String> inForce() {
    return reset.stream().filter(it -> !overlaid.contains(it));
  }

  private static boolean mayReset(String code, String name) {
    return RESETS_ALL.matcher(code).find() || (code.contains(name) && RESETS.matcher(code).find());
  }

  private static String plain(String code) {
    return code.toLowerCase(Locale.ROOT).replace("\"", "").replace(" . ", ".");
  }
}
