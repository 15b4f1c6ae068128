package reprise.postgres.replay.coordinate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.replay.change.ChangedRules;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.change.UpgradeReach;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.compare.Races;
import reprise.postgres.replay.compare.RowFunctions;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.CheckedTables;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.EarlyRestore;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.replay.database.RestoredSequences;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.SessionSetup;
import reprise.postgres.replay.execute.WarmUp;
import reprise.postgres.replay.prepare.ColumnDefaults;
import reprise.postgres.replay.prepare.Disturbances;
import reprise.postgres.replay.prepare.InsertTriggers;
import reprise.postgres.replay.prepare.ReplacedValues;
import reprise.postgres.replay.prepare.StandIns;
import reprise.postgres.replay.profile.ServerEnvironment;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.base.Remotes;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.replay.Cut;
import reprise.run.Environment;
import reprise.run.Exclusion;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.run.Slice;

/** Makes a restored database ready for one attempt, and gives its ticket. Use it off the loop. */
final class Preparation {
  private static final String SERVERS = "server/";

  private final TestServer server;
  private final Database database;
  private final Manifest manifest;
  private final CaptureStart capture;
  private final SegmentFacts facts;
  private final OffLoop loop;
  private final Runs runs;
  private final RunInfo asked;

  /** Whether more segments may follow, with other needs. */
  private final boolean recording;

  Preparation(TestServer server, Database database, Manifest manifest, String run) {
    this.server = server;
    this.database = database;
    this.manifest = manifest;
    capture = server.startOf(manifest);
    facts = server.factsOf(manifest);
    recording = manifest.closing() == null;
    loop = capture.loop;
    runs = new Runs(loop.env(), capture.vault);
    asked = loop.call(() -> runs.info(run));
  }

  /** {@code start} is null for the base. */
  ReplayAttempt.Ticket run(String token, @Nullable Cut start) {
    Beginning beginning = capture.beginning();
    Catalog captured = beginning.moment().catalog();
    Catalog catalog = Catalog.read(database);
    Needs needs = facts.needs();
    boolean checked = take(token, start != null);
    AsRestored.followUpgrade(database, () -> server.definitionsOf(capture));
    var asRestored = new AsRestored(database);
    if (asked.restore()) {
      asRestored.requireSameSchema();
    }
    var sessions = new SessionTerms(capture, facts, catalog, asRestored);
    if (recording) {
      sessions.keepInDatabase();
    }
    var production = new Schema(captured);
    var test = new Schema(catalog);
    List<Deviation> changes =
        Stream.concat(sessions.changes.stream(), versions(catalog).stream()).toList();
    List<String> settings =
        changes.stream().filter(Deviation::altersResults).map(Deviation::name).toList();
    var replaced = new ReplacedValues(asRestored, production, test, settings);
    var columnDefaults = new ColumnDefaults(database, production, test, replaced);
    StandIns.install(database, asRestored, columnDefaults, replaced, token);
    Remotes.cutInReplays(database, server.trusted());
    RowUse rows = facts.rows();
    if (rows != null) {
      RowFunctions.install(database, capture.folder, rows);
      InsertTriggers.install(database, production);
      if (rows.strays() > 0 || start != null || recording) {
        RowFunctions.waiveChecks(database, asRestored);
      }
    }
    TableMapping layout = sessions.layout();
    Slice slice = requireRows(layout, start, checked);
    new RestoredSequences(database, asked.run()).checkStart(asRestored);
    Disturbances.begin(database);
    if (server.isControl) {
      requireLikeProduction(changes);
    } else {
      Environment environment = ServerEnvironment.of(asRestored);
      loop.call(() -> runs.saveEnvironment(asked.run(), environment));
      remarkIfUnlike(changes, sessions.users.names);
    }
    int connections = recording ? Integer.MAX_VALUE : needs.connections();
    return new ReplayAttempt.Ticket(
        database.url().database(),
        asked.run(),
        token,
        SessionSetup.ownSettings(database.url()),
        typeIds(captured, catalog),
        recording ? sessions.everyonesStartups() : sessions.startups,
        changes,
        capture.folder,
        asRestored.changedCode(),
        beginning.format().needsMigration(),
        sessions.users.own.orElse(""),
        recording || needs.hasRaces()
            ? loop.call(() -> Races.settled(runs, capture.folder))
            : Needs.Causes.ALL,
        layout.added(),
        replaced.untested(),
        sessions.unlike(),
        sessions.overrides(changes),
        Untested.of(asRestored, production, test, changes, sessions.users, connections),
        ChangedRules.of(asRestored),
        StandIns.nameOf(database),
        sessions.borrowing(),
        sessions.tableMakers(),
        changes.isEmpty() && captured.majorVersion() != null && asked.restore(),
        asked.unordered(),
        server.isControl,
        asked.restore()
            && !server.isControl
            && loop.call(() -> runs.hasNote(asked.wholeRun(), Runs.HAS_CUTS)),
        sessions.deallocates(),
        WarmUp.rateOf(manifest, asked.speed()),
        exclusions(captured.user()),
        recording ? sessions.premises() : null,
        slice);
  }

  /** A captured session of the URL's user may lack that name. */
  private List<Exclusion> exclusions(String userOfUrl) {
    return asked.exclusions().contains(new Exclusion(Exclusion.By.USER, userOfUrl))
        ? Stream.concat(
                asked.exclusions().stream(), Stream.of(new Exclusion(Exclusion.By.USER, "")))
            .toList()
        : asked.exclusions();
  }

  /** Guards the database for this attempt. Returns whether its tables need no scan. */
  private boolean take(String token, boolean atCut) {
    AsRestored.requireKept(database);
    EarlyRestore.in(database)
        .ifPresent(it -> new Users(database, capture.beginning(), facts.needs()).requireAsAt(it));
    database.execute("SET default_transaction_read_only = off");
    // Before any refusal, which would leave it for good.
    if (asked.restore()) {
      server.restored.markSpent(database, manifest.name());
    }
    for (String code : server.trusted()) {
      loop.call(() -> runs.note(asked.wholeRun(), Runs.TRUSTS + code));
    }
    new UndoubtedLanguages(capture.format(), server.trusted()).requireTrustIn(database);
    Optional<CheckedTables> proof = CheckedTables.take(database);
    boolean undisturbed = Disturbances.watch(database, token);
    if (atCut) {
      return undisturbed;
    }
    // After a change by hand, the same rows may print otherwise.
    return asked.restore() && proof.filter(it -> it.areUnchanged(database)).isPresent();
  }

  private List<Deviation> versions(Catalog catalog) {
    Beginning beginning = capture.beginning();
    int version =
        Objects.requireNonNullElseGet(
            beginning.moment().catalog().majorVersion(),
            () -> capture.base().majorVersion(database.url()));
    // A control has the minor version that production runs now.
    Integer minor = server.isControl ? null : beginning.minorVersion();
    return UpgradeReach.versions(version, minor, beginning.shell().extensions(), catalog, database);
  }

  /** Gives what the attempt runs, or null for the whole capture. */
  private @Nullable Slice requireRows(TableMapping layout, @Nullable Cut start, boolean checked) {
    if (start == null) {
      requireBase(BaseState.require(database, capture), layout, checked);
      return null;
    }
    long until =
        Optional.ofNullable(asked.slice())
            .map(Slice::until)
            .orElseGet(() -> server.slicer.open(manifest).end - 1);
    server.slicer.requireStart(database, manifest, layout, start, checked);
    return new Slice(start.position(), until);
  }

  private void requireLikeProduction(List<Deviation> changes) {
    if (!Deviation.inWords(changes).isEmpty()) {
      throw Failure.refused(
          "unlike on production, " + String.join("; ", Deviation.inWords(changes)));
    }
    server.acceptance.requireLibrariesOfControl(capture.beginning(), database);
  }

  /** All of a run's attempts and slices must test the same thing, whichever command began them. */
  private void remarkIfUnlike(List<Deviation> changes, Set<String> users) {
    String run = asked.wholeRun();
    // With fewer users, a slice of a capture that records has seen fewer changes than a later one.
    String alike = SERVERS + Long.toHexString(Hashes.of(new TreeSet<>(users).toString())) + "/";
    if (!recording) {
      loop.call(() -> runs.note(run, alike + Deviation.fingerprint(changes)));
    }
    if (loop.call(() -> runs.notesAfter(run, alike)).size() > 1) {

      loop.call(
          () ->
              runs.remark(
                  run,
                  "the test server changed during the run, and had another version, other settings"
                      + " or other rights for a part of it: replay again"));
    }
  }

  private void requireBase(BaseState base, TableMapping layout, boolean tablesAreChecked) {
    if (base.position() > 1) {
      throw Failure.refused(
          "%s is a clone from inside the capture, so a replay on it must begin at request %d or later"
              .formatted(database.url(), base.position()));
    }
    Dump.hiddenRows(database, "the test URL")
        .ifPresent(
            why -> {
              throw Failure.refused(why);
            });
    List<String> differing =
        (tablesAreChecked
                ? Contents.besidesTables(database, base.first(), layout)
                : new Contents(database, base.first(), layout, layout.added()))
            .differingRows();
    if (!differing.isEmpty()) {
      throw Failure.refused(
          ("the rows of %s are not the capture's base, in %s: restore it first. A change to be"
                  + " tested may add tables and columns, but production's must stay, with rows that"
                  + " print the same. A capture from release 0.1.0 takes no additions")
              .formatted(database.url(), String.join(", ", differing)));
    }
  }

  private static Map<Integer, Integer> typeIds(Catalog production, Catalog test) {
    var byName = new HashMap<String, Integer>();
    test.types()
        .forEach(type -> byName.put(ProductionNames.plain(type.qualified()), (int) type.oid()));
    var ids = new TreeMap<Integer, Integer>();
    production
        .types()
        .forEach(
            type ->
                ids.put(
                    (int) type.oid(),
                    byName.getOrDefault(ProductionNames.plain(type.qualified()), 0)));
    return ids;
  }
}
