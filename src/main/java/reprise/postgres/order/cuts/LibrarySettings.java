package reprise.postgres.order.cuts;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.describe.CustomSettings;

/**
 * Finds the statements whose answers depend on the libraries that their session has loaded. Until
 * it loads one, that library's settings are undefined, and take any value.
 */
final class LibrarySettings {
  private static final Pattern READ =
      Pattern.compile("(?i)(?:current_setting\\s*\\(\\s*'+|\\bshow\\s+\"?)(\\w+\\.[\\w.]+)");

  /** The errors for a value, a name or a user that a loaded library refuses. */
  private static final Set<String> REFUSALS = Set.of("22023", "42602", "42501", "55P02");

  /** What the settings of the database's own extensions begin with. */
  private final Set<String> prefixes;

  private final Set<String> readers;

  /** The views and tables whose queries or policies read one, and the views that use those. */
  private final Set<String> relations;

  LibrarySettings(Catalog catalog, List<String> extensionSettings) {
    prefixes =
        extensionSettings.stream().map(LibrarySettings::prefixOf).collect(Collectors.toSet());
    readers =
        catalog.routines().stream()
            .filter(it -> readsOne(it.body()))
            .map(Catalog.Routine::name)
            .collect(Collectors.toSet());
    List<Definition> all =
        catalog.relations().stream()
            .map(it -> new Definition("", "", it.name(), it.onAccess()))
            .toList();
    relations =
        new RestoredCode(all)
            .withUsers(
                all.stream().filter(it -> readsOne(it.text())).map(Definition::name).toList());
  }

  private static String prefixOf(String setting) {
    return setting.substring(0, setting.indexOf('.') + 1).toLowerCase(Locale.ROOT);
  }

  private boolean isOfLibrary(String name) {
    return CustomSettings.isOfLibrary(name)
        || (name.contains(".") && prefixes.contains(prefixOf(name)));
  }

  private boolean readsOne(String code) {
    return READ.matcher(code).results().anyMatch(it -> isOfLibrary(it.group(1)));
  }

  private boolean usesRelation(Effects effects) {
    return !relations.isEmpty()
        && Stream.concat(
                Stream.of(effects.command()),
                effects.routines().stream().map(it -> Tokens.of(it.body())))
            .anyMatch(
                sql ->
                    sql.list().stream()
                        .anyMatch(it -> it.isName() && relations.contains(it.name())));
  }

  boolean mayDecide(Action action) {
    Effects effects = action.footprint.effects;
    Tokens sql = effects.command();
    boolean refused = action.failed() && REFUSALS.contains(action.call.outcome.sqlState());
    if (refused && effects.setCommand().filter(SetCommand::isCustom).isPresent()) {
      return true;
    }
    if (sql.is(0, "show")) {
      String name = sql.is(2, ".") ? sql.name(1) + "." + sql.name(3) : sql.name(1);
      return isOfLibrary(name);
    }
    if (!readers.isEmpty()
        && effects.routines().stream().anyMatch(it -> readers.contains(it.name()))) {
      return true;
    }
    if (usesRelation(effects)) {
      return true;
    }
    boolean usesSettings =
        effects.readsSettings() || effects.setConfigCalls().findAny().isPresent();
    for (int i = 0; usesSettings && i < sql.size(); i++) {
      if (sql.is(i, "current_setting", "(") || sql.is(i, "set_config", "(")) {
        String name = argument(action, sql.inside(i + 1), 0);
        // It returns the value as the library prints it, which for a whole number is the same.
        boolean echoes =
            sql.is(i, "set_config")
                && argument(action, sql.inside(i + 1), 1).matches("[1-9]\\d*|on|off");
        if (isOfLibrary(name) && (refused || !echoes)) {
          return true;
        }
      }
    }
    return false;
  }

  private static String argument(Action action, Tokens arguments, int index) {
    return arguments.split(",").stream()
        .skip(index)
        .findFirst()
        .flatMap(it -> CallArguments.valueOf(it, action.call))
        .orElse("");
  }
}
