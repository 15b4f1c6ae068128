package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.EarlyRestore;
import reprise.postgres.sql.text.NamedRoles;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.HeldRoles;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.describe.Role;

/** Those whom a replay's sessions become, on production and on the test server. */
public final class Users {
  private static final Set<String> LOGINS = Set.of("LOGIN", "NOLOGIN");

  /** The user of production's URL, if the test URL's cannot stand in for it. */
  public final Optional<String> own;

  public final Set<String> names;
  private final Database server;
  private final DatabaseProperties properties;
  private final Catalog catalog;
  private final Set<String> named;

  /** None, in a capture that did not record them. */
  private final List<Role> captured;

  public Users(Database server, Beginning beginning, Needs needs) {
    this.server = server;
    properties = beginning.shell();
    catalog = beginning.moment().catalog();
    named = needs.usage().roles();
    own =
        Optional.of(catalog.user())
            .filter(user -> !user.equals(server.url().user()))
            .filter(user -> needs.asItself() || catalog.usesSchema(user));
    var all = new TreeSet<>(needs.users());
    own.ifPresent(all::add);
    names = all;
    captured = properties.accounts().stream().filter(role -> all.contains(role.name())).toList();
  }

  public void requireRoles() {
    var missing = new TreeSet<>(names);
    missing.addAll(properties.roles());
    if (needGrants()) {
      missing.add(properties.user());
    }
    require(server, missing);
    String grants =
        names.stream()
            .filter(name -> !server.mayActAs(name))
            .map(
                name ->
                    "GRANT %s TO %s;"
                        .formatted(Database.quote(name), Database.quote(server.url().user())))
            .collect(Collectors.joining(" "));
    if (!grants.isEmpty()) {
      throw Failure.refused(
          "the test URL's user must be a superuser, or have the roles of the capture's users. Run"
              + " this there: "
              + grants);
    }
  }

  /** Without the user of production's URL, a restore has neither owners nor grants. */
  private boolean needGrants() {
    return captured.stream().anyMatch(role -> role.attributes().contains("NOSUPERUSER"));
  }

  /** Refused if the server lacks any of them. */
  public static void require(Database server, Collection<String> roles) {
    var missing = new TreeSet<>(roles);
    server.column("SELECT rolname FROM pg_roles").forEach(missing::remove);
    if (!missing.isEmpty()) {
      throw Failure.refused(
          "the test server lacks the roles %s: run `reprise roles`"
              .formatted(String.join(", ", missing)));
    }
  }

  /** Production's roles that statements name, or that defaults or code give a session. */
  private Set<String> usedRoles() {
    Set<String> all = properties.accounts().stream().map(Role::name).collect(Collectors.toSet());
    var used = new TreeSet<>(named);
    Predicate<String> logsIn = user -> names.contains(user) || user.equals(catalog.user());
    catalog.settings().stream()
        .filter(it -> it.name().equals("role") && (it.role().isEmpty() || logsIn.test(it.role())))
        .forEach(it -> used.add(it.value()));
    for (Catalog.Routine routine : catalog.routines()) {
      List<String> words = NamedRoles.inCode(routine.body()).toList();
      used.addAll(words);
      if (!words.isEmpty() && Collections.disjoint(words, all)) {
        // It computes the name.
        properties.accounts().stream()
            .filter(user -> logsIn.test(user.name()))
            .forEach(user -> used.addAll(user.settableRoles()));
      }
    }
    used.retainAll(all);
    // The test URL's user stands in for it.
    used.remove(catalog.user());
    return used;
  }

  /** Makes up for the checks that a restore could not make while the capture recorded. */
  public void requireAsAt(EarlyRestore restore) {
    if (needGrants() && !restore.roles().has(properties.user())) {
      throw Failure.refused(
          "%s has no owners and grants, since the role %s was missing at its restore: restore again"
              .formatted(server.url(), properties.user()));
    }
    requireMemberships(restore.roles());
  }

  /**
   * Before a restore. One that is dropped or revoked afterwards is a change to be tested.
   *
   * @param restoredWith what the server had at the restore, if that has been made already
   */
  public void requireMemberships(HeldRoles restoredWith) {
    require(server, usedRoles().stream().filter(it -> !restoredWith.has(it)).toList());
    String grants =
        lostMemberships().stream()
            .filter(lost -> !restoredWith.isMember(lost.get(2), lost.get(3)))
            .map(lost -> "GRANT %s TO %s;".formatted(lost.get(1), lost.get(0)))
            .collect(Collectors.joining(" "));
    if (!grants.isEmpty()) {
      throw Failure.refused(
          "the capture's users lack some of their roles on the test server. Run this there: "
              + grants);
    }
  }

  /** In words, the rights on parameters that they had on production, and have never had here. */
  public List<String> missingRights(HeldRoles restoredWith) {
    var roles = new TreeSet<>(names);
    captured.forEach(user -> roles.addAll(user.memberOf()));
    return Optional.ofNullable(properties.roleList()).stream()
        .flatMap(it -> it.parameterRightsMissingOn(server).stream())
        .filter(it -> it.isForAnyOf(roles) && !restoredWith.has(it))
        .map(it -> it.inWords() + " without `reprise roles`")
        .toList();
  }

  /** What they are on the test server and were not on production. */
  public List<Deviation> differences() {
    var differences = new ArrayList<Deviation>();
    for (Role now : Role.all(server)) {
      for (String role : gainedRoles(now)) {
        differences.add(
            new Deviation(
                Deviation.Kind.RIGHTS, now.name(), now.name() + " is a member of " + role));
      }
      captured.stream()
          .filter(role -> role.name().equals(now.name()))
          .flatMap(role -> now.attributes().stream().filter(it -> !role.attributes().contains(it)))
          .forEach(
              attribute ->
                  differences.add(
                      new Deviation(
                          LOGINS.contains(attribute) ? Deviation.Kind.LOGIN : Deviation.Kind.RIGHTS,
                          now.name(),
                          now.name() + " has " + attribute)));
    }
    lostMemberships()
        .forEach(
            lost ->
                differences.add(
                    new Deviation(
                        Deviation.Kind.RIGHTS,
                        lost.get(0),
                        lost.get(0) + " is no member of " + lost.get(1))));
    return differences;
  }

  /**
   * The test URL's user is given others' roles for the replay's sake. A role that production lacks
   * has no rights in a restore, unless the server comes with it.
   */
  private List<String> gainedRoles(Role now) {
    if (now.name().equals(server.url().user()) || now.attributes().contains("SUPERUSER")) {
      return List.of();
    }
    Predicate<String> hasRights =
        role ->
            role.startsWith("pg_")
                || properties.accounts().stream().anyMatch(it -> it.name().equals(role));
    return captured.stream()
        .filter(it -> it.name().equals(now.name()))
        .flatMap(before -> now.memberOf().stream().filter(it -> !before.memberOf().contains(it)))
        .filter(hasRights)
        .sorted()
        .toList();
  }

  /** Those that the test URL's user may take. */
  public List<String> rolesOfLogin() {
    return Role.all(server).stream()
        .filter(role -> role.name().equals(server.url().user()))
        .flatMap(role -> role.settableRoles().stream().sorted())
        .toList();
  }

  /** Each of production's roles that one of these users has gained or lost, in words. */
  public List<String> changedRoles(List<String> users) {
    Map<String, Role> now =
        Role.all(server).stream().collect(Collectors.toMap(Role::name, it -> it));
    var changes = new ArrayList<String>();
    for (Role before : properties.accounts()) {
      Role after = now.get(before.name());
      if (after == null || !users.contains(before.name())) {
        continue;
      }
      for (Role role : properties.accounts()) {
        boolean may = after.settableRoles().contains(role.name());
        if (now.containsKey(role.name()) && may != before.settableRoles().contains(role.name())) {
          changes.add(
              "%s may %s take the role %s"
                  .formatted(before.name(), may ? "now" : "no longer", role.name()));
        }
      }
    }
    return changes;
  }

  /** Whether one of them was a superuser on production, and is none on the test server. */
  boolean hasDemoted() {
    List<String> superusers = superusers(Role.all(server));
    return !superusers.containsAll(superusers(captured));
  }

  /** Each for whom the server reports another {@code is_superuser}, in words. */
  List<String> reported() {
    List<String> before = superusers(captured);
    List<String> after = superusers(Role.all(server));
    return captured.stream()
        .map(Role::name)
        .filter(name -> before.contains(name) != after.contains(name))
        .map(
            name -> "is_superuser of %s is %s".formatted(name, after.contains(name) ? "on" : "off"))
        .toList();
  }

  private static List<String> superusers(List<Role> roles) {
    return roles.stream()
        .filter(role -> role.attributes().contains("SUPERUSER"))
        .map(Role::name)
        .toList();
  }

  /**
   * New limits that may turn their clients away, and not a replay's sessions, in words.
   *
   * @param peak the most sessions that the capture has at once
   */
  List<String> loginLimits(int peak) {
    var limits = new LinkedHashSet<String>();
    long ofDatabase =
        server.number("SELECT datconnlimit FROM pg_database WHERE datname = current_database()");
    for (Role now : Role.all(server)) {
      for (Role before : captured.stream().filter(it -> it.name().equals(now.name())).toList()) {
        if (Objects.equals(now.expired(), true) && Objects.equals(before.expired(), false)) {
          limits.add("the password of %s has expired".formatted(now.name()));
        }
        if (isShutOut(before, now)) {
          limits.add("%s may no longer log in to the database".formatted(now.name()));
        }
        if (now.attributes().contains("SUPERUSER")) {
          continue;
        }
        int own = Objects.requireNonNull(now.connectionLimit());
        int earlier = Objects.requireNonNullElse(before.connectionLimit(), own);
        if (own >= 0 && own < peak && (earlier < 0 || own < earlier)) {
          limits.add(tooFew(now.name(), own, peak));
        }
        if (ofDatabase >= 0 && ofDatabase < peak) {
          limits.add(tooFew("the test database", ofDatabase, peak));
        }
      }
    }
    return List.copyOf(limits);
  }

  /** A restore copies who may connect, so only another attribute can have taken that right away. */
  private boolean isShutOut(Role before, Role now) {
    return before.attributes().contains("LOGIN")
        && !before.attributes().equals(now.attributes())
        && !server.column(AsRestored.WHO_MAY_CONNECT).contains(now.name());
  }

  private static String tooFew(String who, long limit, int peak) {
    return "%s may have only %d connections, and the capture has up to %d at once"
        .formatted(who, limit, peak);
  }

  /**
   * Each a user and a role, quoted and then plain. A role that the server lacks has no rights in
   * the database.
   */
  private List<List<String>> lostMemberships() {
    return captured.stream()
        .flatMap(
            user ->
                server
                    .rows(
                        """
                        SELECT quote_ident(u.rolname), quote_ident(r.rolname), u.rolname, r.rolname
                        FROM pg_roles u, pg_roles r WHERE u.rolname = ? AND r.rolname = ANY (?)
                          AND NOT pg_has_role(u.oid, r.oid, 'MEMBER') ORDER BY 2
                        """,
                        user.name(),
                        user.memberOf().toArray(String[]::new))
                    .stream())
        .toList();
  }
}
