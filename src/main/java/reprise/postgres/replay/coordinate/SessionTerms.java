package reprise.postgres.replay.coordinate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Hints;
import reprise.postgres.replay.change.DefaultSettings;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.Overrides;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.EarlyRestore;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.BorrowedRoles;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.TableMakers;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.run.Baselines;
import reprise.run.Runs;

/**
 * What a test database, as its replay found it, is to the sessions of a capture so far. It gives
 * all parts of a ticket that later segments can alter.
 *
 * <p>Gateways keep the ticket with which they joined. So one from before the stop has every user's
 * defaults, and the run starts over if a segment alters one of its {@link #premises}. What only the
 * verdict needs is worked out again at the end. See journal/following-on-postgres.md.
 */
final class SessionTerms {
  private static final String KEPT = "reprise.as_found";

  /** The database before its stand-ins, and before any request. */
  private record Found(Catalog catalog, List<RestoredCode.Definition> definitions) {}

  final Users users;
  final DefaultSettings defaults;

  /** How the settings and the users differ from production's. */
  final List<Deviation> changes;

  /** The settings that each user's sessions start with. */
  final Map<String, Map<String, String>> startups = new TreeMap<>();

  private final CaptureStart capture;
  private final SegmentFacts facts;
  private final Needs needs;
  private final Catalog catalog;
  private final AsRestored asRestored;
  private final Database database;

  SessionTerms(CaptureStart capture, SegmentFacts facts, Catalog catalog, AsRestored asRestored) {
    this.capture = capture;
    this.facts = facts;
    this.catalog = catalog;
    this.asRestored = asRestored;
    database = asRestored.database;
    needs = facts.needs();
    users = new Users(database, capture.beginning(), needs);
    asRestored.requireLogins(users.names);
    defaults = new DefaultSettings(capture.beginning(), database, catalog, asRestored);
    changes =
        Stream.concat(defaults.differences(needs.users()).stream(), users.differences().stream())
            .toList();
    startups.put("", defaults.startupOf(""));
    needs.users().forEach(user -> startups.put(user, defaults.startupOf(user)));
  }

  /** For a run that is under way. It locks none of the tables that the run may hold. */
  static SessionTerms asKeptIn(Database database, CaptureStart capture, SegmentFacts facts) {
    Found found = Json.MAPPER.readValue(database.text("TABLE " + KEPT), Found.class);
    var asRestored = new AsRestored(database, new RestoredCode(found.definitions));
    return new SessionTerms(capture, facts, found.catalog, asRestored);
  }

  void keepInDatabase() {
    String found = Json.MAPPER.writeValueAsString(new Found(catalog, asRestored.definitions.all()));
    database.execute("CREATE TABLE IF NOT EXISTS %1$s (it text); TRUNCATE %1$s".formatted(KEPT));
    database.rows("INSERT INTO " + KEPT + " VALUES (?) RETURNING 1", found);
  }

  /** Also those of all who could log in at the start, and have not yet. */
  Map<String, Map<String, String>> everyonesStartups() {
    var all = new TreeMap<>(startups);
    capture.beginning().shell().accounts().stream()
        .filter(role -> role.attributes().contains("LOGIN"))
        .forEach(role -> all.computeIfAbsent(role.name(), defaults::startupOf));
    return all;
  }

  /** What gateways rely on, each by the words for a segment that alters it. */
  Map<String, String> premises() {
    return new TreeMap<>(
        Map.of(
            "a user whose settings or rights differ on the test server",
            List.of(
                    Deviation.fingerprint(changes),
                    users.changedRoles(List.copyOf(users.names)),
                    users.changedRoles(borrowed()))
                .toString(),
            "a session that depends on being the user of production's URL",
            users.own.orElse(""),
            "a user whose role must be borrowed",
            String.valueOf(borrowed().isEmpty()),
            "code that may drop prepared statements",
            String.valueOf(deallocates()),
            "code that may make tables",
            new TreeSet<>(tableMakers()).toString()));
  }

  /** What the ticket's gateways are not ready for, in words. */
  Optional<String> beyond(ReplayAttempt.Ticket ticket) {
    Map<String, String> before = Objects.requireNonNull(ticket.premises());
    return premises().entrySet().stream()
        .filter(it -> !it.getValue().equals(before.get(it.getKey())))
        .map(Map.Entry::getKey)
        .findFirst()
        .or(
            () ->
                startups.keySet().stream()
                    .filter(user -> !ticket.defaults().containsKey(user))
                    .map("the new user %s"::formatted)
                    .findFirst());
  }

  /** Makes up for the checks that a restore could not make while the capture recorded. */
  void requireRolesOfEarlyRestore() {
    EarlyRestore.in(database).ifPresent(users::requireAsAt);
  }

  boolean deallocates() {
    return needs.deallocates()
        || catalog.routines().stream().anyMatch(it -> Hints.saysDeallocate(it.body()));
  }

  /** None under a superuser. */
  Set<String> tableMakers() {
    return database.isSuperuser()
        ? Set.of()
        : TableMakers.in(
            asRestored.definitions,
            Stream.concat(capture.moment().catalog().routines().stream(), facts.routines().stream())
                .toList());
  }

  /** {@code all} are these {@link #changes} and the versions'. */
  Overrides overrides(List<Deviation> all) {
    return Overrides.of(defaults, users, needs, asRestored, all);
  }

  BorrowedRoles.Terms borrowing() {
    List<String> borrowed = borrowed();
    if (borrowed.isEmpty()) {
      return BorrowedRoles.Terms.NONE;
    }
    List<String> own = users.rolesOfLogin();
    List<String> changed = users.changedRoles(borrowed);
    return capture.loop.call(() -> BorrowedRoles.Terms.of(baselines(), asRestored, own, changed));
  }

  TableMapping layout() {
    return new TableMapping(capture.digestedCatalog(catalog), catalog);
  }

  /** What no restore has as production had, unless a run has shown it to be harmless. */
  List<String> unlike() {
    Beginning beginning = capture.beginning();
    var unlike =
        new ArrayList<String>(beginning.hasRows() ? beginning.shell().omissions() : List.of());
    unlike.addAll(asRestored.leftOut());
    EarlyRestore.in(database).ifPresent(it -> unlike.addAll(users.missingRights(it.roles())));
    layout().reorderedHeirs().forEach(table -> unlike.add("the order of the columns of " + table));
    return unlike.isEmpty() || capture.loop.call(baselines()::anyClean) ? List.of() : unlike;
  }

  private List<String> borrowed() {
    return startups.values().stream()
        .flatMap(it -> Stream.ofNullable(it.get(DefaultSettings.BORROWED)))
        .toList();
  }

  private Baselines baselines() {
    return new Baselines(new Runs(capture.loop.env(), capture.vault), capture.folder);
  }
}
