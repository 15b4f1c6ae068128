package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.directions.ReportedParameters;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.TimeoutSettings;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.NewDatabase;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CustomSettings;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.describe.ServerSettings;

/** The settings that sessions start with, on production and in the test database. */
public final class DefaultSettings {
  /** Server settings that alter results. Most others differ between versions, or only in speed. */
  static final Set<String> ALTER_RESULTS =
      Tokens.words(
          "TimeZone DateStyle IntervalStyle timezone_abbreviations extra_float_digits bytea_output"
              + " lc_monetary lc_numeric lc_time search_path default_text_search_config xmlbinary"
              + " xmloption standard_conforming_strings array_nulls transform_null_equals"
              + " quote_all_identifiers row_security default_transaction_read_only"
              + " session_replication_role");

  /** The setting with the user whose role a session has borrowed. */
  public static final String BORROWED = "reprise.borrowed";

  public static final String RESTRICTED =
      "SELECT name FROM pg_settings WHERE context ^@ 'superuser'";
  private static final String MEMBERSHIP =
      "SELECT FROM pg_roles WHERE pg_has_role(?::name, oid, 'MEMBER') AND rolname = ?";
  private static final String EVERYONE = "";

  /** One role's value of a setting, on production and in the test database, where it is known. */
  private record Default(String whose, @Nullable String before, @Nullable String after) {}

  final Beginning beginning;
  final Catalog production;
  final Catalog test;
  private final Map<String, List<String>> restored;
  private final List<String> leftOut;
  private final Map<String, String> testServer;
  private final Map<String, String> custom;

  /** The settings that the test URL's user may not give a session. */
  private final List<String> restricted;

  /** Whether a session can only take this user's role, and not become that user. */
  private final Predicate<String> borrows;

  private final BiPredicate<String, String> isMember;

  public DefaultSettings(
      Beginning beginning, Database database, Catalog test, AsRestored asRestored) {
    restored = asRestored.roleSettings();
    leftOut = asRestored.leftOut();
    this.beginning = beginning;
    this.test = test;
    production = beginning.moment().catalog();
    testServer = ServerSettings.of(database.url());
    custom = CustomSettings.of(database, production, beginning.shell().extensionSettings());
    boolean superuser = database.isSuperuser();
    restricted = superuser ? List.of() : database.column(RESTRICTED);
    borrows = role -> !superuser && !role.equals(test.user()) && database.mayActAs(role);
    isMember = (user, role) -> !database.rows(MEMBERSHIP, user, role).isEmpty();
  }

  /**
   * What makes a session of the test URL's user start as one of this user's would. The empty user
   * is that of production's URL.
   */
  public Map<String, String> startupOf(String user) {
    String role = user.isEmpty() ? production.user() : user;
    var startup = new TreeMap<String, String>();
    for (String name : of(test, test.user()).keySet()) {
      String plain = plain(name);
      if (plain != null || name.contains(".")) {
        startup.put(name, Objects.requireNonNullElse(plain, ""));
      }
    }
    // Only a superuser may give a database a custom setting, but anyone may give a session one.
    of(production, EVERYONE).entrySet().stream()
        .filter(
            it -> it.getKey().contains(".") && leftOut.contains(NewDatabase.SETTING + it.getKey()))
        .forEach(
            it ->
                startup.put(
                    it.getKey(), of(test, EVERYONE).getOrDefault(it.getKey(), it.getValue())));
    TimeoutSettings.NAMES.stream()
        .filter(name -> plain(name) != null)
        .forEach(name -> startup.put(name, Objects.requireNonNull(plain(name))));
    startup.putAll(own(role));
    restricted.forEach(startup::remove);
    if (borrows.test(role)) {
      // A login ignores a default role that its user lacks.
      startup.compute(
          "role", (_, given) -> given != null && isMember.test(role, given) ? given : role);
      startup.put(BORROWED, role);
    }
    return startup;
  }

  /** A role keeps production's defaults, unless the test server has changed or reset them. */
  private Map<String, String> own(String role) {
    Map<String, String> own = of(production, role);
    own.keySet().removeAll(reset(role));
    own.putAll(changed(role));
    return own;
  }

  private List<String> reset(String role) {
    Map<String, String> now = of(test, role);
    return restored.getOrDefault(role, List.of()).stream()
        .filter(name -> !now.containsKey(name))
        .toList();
  }

  /** Each changed default that a replay does not apply, and that may matter, in words. */
  List<String> overridden(Needs needs) {
    var overridden = new LinkedHashSet<String>();
    for (OverriddenDefault setting : OverriddenDefault.values()) {
      for (Default it : forEachRole(setting.settingName(), needs)) {
        setting
            .change(it.before, it.after, needs.usage())
            .ifPresent(how -> overridden.add(it.whose + how));
      }
    }
    return overridden.isEmpty()
        ? List.of()
        : List.of(
            "a replay does not apply these changed defaults: " + String.join(", ", overridden));
  }

  /** Each changed default that some client would be told as it logs in, in words. */
  List<String> reported(Needs needs) {
    var changed = new LinkedHashSet<String>();
    for (String name : new ReportedParameters(production).names) {
      for (Default it : forEachRole(name, needs)) {
        if (needs.usage().defaulted().contains(name)
            && it.before != null
            && it.after != null
            && !ReportedParameters.areAlike(name, it.before, it.after)) {
          changed.add("%s is '%s' and was '%s'".formatted(it.whose, it.after, it.before));
        }
      }
    }
    return List.copyOf(changed);
  }

  /** Each changed default that decides which of the server's messages clients get, in words. */
  List<String> messageLevels(Needs needs) {
    return forEachRole("client_min_messages", needs).stream()
        .filter(
            it -> it.before != null && it.after != null && !it.before.equalsIgnoreCase(it.after))
        .map(
            it ->
                "%s is %s and was %s, and a replay compares few of the server's messages"
                    .formatted(it.whose, it.after, it.before))
        .distinct()
        .toList();
  }

  private List<Default> forEachRole(String name, Needs needs) {
    String common =
        of(production, EVERYONE).getOrDefault(name, beginning.shell().server().get(name));
    var all = new ArrayList<Default>();
    for (String role : roles(needs.users())) {
      String before = of(production, role).get(name);
      String after = own(role).get(name);
      all.add(
          new Default(
              before == null && after == null ? name : name + " of " + role,
              before == null ? common : before,
              after == null ? plain(name) : after));
    }
    return all;
  }

  private List<String> roles(List<String> users) {
    return Stream.concat(Stream.of(production.user()), users.stream()).toList();
  }

  /** What the test database gives a role that has no value of its own. */
  private @Nullable String plain(String name) {
    return of(test, EVERYONE).getOrDefault(name, testServer.get(name));
  }

  /** Each setting that the test database has otherwise than production. */
  public List<Deviation> differences(List<String> users) {
    var before = new TreeMap<>(beginning.shell().server());
    before.keySet().retainAll(ALTER_RESULTS);
    var after = new TreeMap<>(testServer);
    after.keySet().retainAll(before.keySet());
    before.putAll(of(production, EVERYONE));
    after.putAll(of(test, EVERYONE));
    after
        .entrySet()
        .removeIf(
            it ->
                before.containsKey(it.getKey())
                    && ReportedParameters.areAlike(
                        it.getKey(), before.getOrDefault(it.getKey(), ""), it.getValue()));
    var differences = new ArrayList<Deviation>();
    after.forEach((name, value) -> differences.add(Deviation.ofSetting(name, isNow(name, value))));
    customOfServers().forEach(name -> differences.add(Deviation.ofSetting(name, isNow(name, ""))));
    for (String role : roles(users)) {
      String user = role.equals(production.user()) ? "" : role;
      own(role).keySet().stream()
          .filter(name -> restricted.contains(name) && ALTER_RESULTS.contains(name))
          .forEach(
              name ->
                  differences.add(
                      Deviation.ofSetting(name, " of " + role + " needs a superuser")
                          .ofUser(user)));
      reset(role)
          .forEach(
              name ->
                  differences.add(
                      Deviation.ofSetting(name, " of " + role + " was reset").ofUser(user)));
      changed(role)
          .forEach(
              (name, value) ->
                  differences.add(
                      Deviation.ofSetting(name, " of " + role + isNow(name, value)).ofUser(user)));
    }
    return differences;
  }

  /** Those that the servers' own configurations give other values, and no default overrides. */
  private Stream<String> customOfServers() {
    Map<String, String> before = Objects.requireNonNullElse(beginning.shell().custom(), custom);
    var names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(before.keySet());
    names.addAll(custom.keySet());
    for (Catalog side : List.of(production, test)) {
      of(side, EVERYONE).keySet().forEach(names::remove);
      of(side, side.user()).keySet().forEach(names::remove);
    }
    return names.stream().filter(name -> !Objects.equals(before.get(name), custom.get(name)));
  }

  /** An application's own settings may hold its secrets, and a verdict ends up in build logs. */
  private static String isNow(String name, String value) {
    return name.contains(".") ? " has another value" : " is " + value;
  }

  /** The role's defaults on the test server that are not copies of production's. */
  private Map<String, String> changed(String role) {
    Map<String, String> changed = of(test, role);
    changed
        .entrySet()
        .removeIf(
            it ->
                production
                    .settings()
                    .contains(new Catalog.Setting(role, it.getKey(), it.getValue())));
    return changed;
  }

  private static Map<String, String> of(Catalog catalog, String role) {
    var settings = new TreeMap<String, String>();
    catalog.settings().stream()
        .filter(setting -> setting.role().equals(role))
        .forEach(setting -> settings.put(setting.name(), setting.value()));
    return settings;
  }
}
