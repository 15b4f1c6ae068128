package reprise.postgres.replay.coordinate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standstill;
import reprise.postgres.raw.Hints;
import reprise.postgres.replay.change.ChangedRules;
import reprise.postgres.replay.change.DefaultSettings;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.Overrides;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.change.UpgradeReach;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.compare.Races;
import reprise.postgres.replay.compare.RowFunctions;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.CheckedTables;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.replay.database.EarlyRestore;
import reprise.postgres.replay.database.OldRestores;
import reprise.postgres.replay.database.ProductionNames;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.replay.database.RestoredSequences;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.database.Takeover;
import reprise.postgres.replay.execute.BorrowedRoles;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.SessionSetup;
import reprise.postgres.replay.execute.TableMakers;
import reprise.postgres.replay.execute.WarmUp;
import reprise.postgres.replay.prepare.ColumnDefaults;
import reprise.postgres.replay.prepare.Disturbances;
import reprise.postgres.replay.prepare.InsertTriggers;
import reprise.postgres.replay.prepare.ReplacedValues;
import reprise.postgres.replay.prepare.StandIns;
import reprise.postgres.replay.profile.Profiler;
import reprise.postgres.replay.profile.ServerEnvironment;
import reprise.postgres.replay.verdict.CapturedRepeatability;
import reprise.postgres.replay.verdict.Notifications;
import reprise.postgres.replay.verdict.RunFinisher;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.base.Remotes;
import reprise.postgres.state.base.Restore;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.HeldRoles;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Segment;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.Repeatability;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Baselines;
import reprise.run.Environment;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** The test server, as the coordinator sees it. Each restore makes a new database there. */
public final class TestServer implements TestDatabase {

  private static final Duration ANSWER = Duration.ofSeconds(5);
  private static final String SERVERS = "server/";

  private final Env env;
  private final Cluster cluster;
  private final OffLoop loop;
  private final ServerUrl url;
  private final @Nullable ServerUrl production;
  private final ServerUrl test;
  private final ServerUrl firstTest;
  private final boolean isControl;
  private final Vault vault;
  private final Restored restored;

  private final List<Node> gateways;
  private volatile boolean fitsOneGate;
  private final Map<String, Notifications> notificationsByRun = new ConcurrentHashMap<>();
  private final ServerSlicer slicer;
  private final Profiler profiler;
  private Set<String> trusted = Set.of();
  private volatile @Nullable StoredCapture opened;

  public TestServer(Env env, Cluster cluster, Vault vault) {
    this(env, cluster, vault, ServerUrl.of(cluster, Node.Side.TEST), false);
  }

  /** The control in the test server's place, if the cluster has one. Test gateways serve both. */
  public static Optional<TestServer> control(Env env, Cluster cluster, Vault vault) {
    return ControlServer.urlOf(cluster).map(url -> new TestServer(env, cluster, vault, url, true));
  }

  private TestServer(Env env, Cluster cluster, Vault vault, ServerUrl url, boolean isControl) {
    this.url = url;
    this.isControl = isControl;
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
    loop = new OffLoop(env);
    restored = new Restored(cluster);

    gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST);
    test = ServerUrl.of(cluster, Node.Side.TEST);
    firstTest = ServerUrl.of(cluster.onTestDatabase(1), Node.Side.TEST);
    production = ServerUrl.find(cluster, Node.Side.PRODUCTION).orElse(null);
    profiler = new Profiler(env, url, new Runs(env, vault), gateways);
    slicer = new ServerSlicer(this, loop, cluster, vault);
  }

  @Override
  public Slicer slicer() {
    return slicer;
  }

  /** The same object for each call, so that a run reads each of the capture's records once. */
  StoredCapture stored(Manifest capture) {
    StoredCapture known = opened;
    if (known == null || !known.start.folder.equals(capture.folder())) {
      known = new StoredCapture(loop, vault, capture);
      opened = known;
    }
    return known;
  }

  /** For a capture that may still record. */
  CaptureStart startOf(Manifest capture) {
    return new CaptureStart(loop, vault, capture);
  }

  /** Lets a restore keep these functions, languages or extensions, which may reach outside. */
  public void trust(Set<String> code) {
    trusted = code;
  }

  /** It also takes a capture that still records. */
  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    Runnable requireWanted = () -> loop.call(stillWanted);
    return onServer(
        server -> {
          requireWanted.run();
          if (capture.state() == Manifest.State.RECORDING) {
            CaptureStart start = startOf(capture);
            acceptWhileRecording(server, start);
            new Restorer(server, cluster, start, trusted, requireWanted, progress).whileRecording();
            return Done.DONE;
          }
          StoredCapture stored = stored(capture);
          Users users = accept(server, stored);
          users.requireMemberships(HeldRoles.NONE);
          var restorer =
              new Restorer(server, cluster, stored.start, trusted, requireWanted, progress);
          if (isControl || !restorer.tookEarlyRestore(users)) {
            restorer.afterStop(users);
          }
          return Done.DONE;
        });
  }

  /** The rows are checked as the attempt begins, once no write to them can go unnoticed. */
  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return onServer(server -> accept(server, stored(capture))).thenApply(_ -> Done.DONE);
  }

  @Override
  public CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next) {
    return beginAttemptAt(capture, next, null);
  }

  /** {@code start} is null for the base. */
  CompletableFuture<String> beginAttemptAt(
      Manifest capture, NextAttempt next, @Nullable Cut start) {
    if (!next.fault().isEmpty()) {
      return CompletableFuture.failedFuture(
          Failure.badInput("--inject plants faults in the store only, not in PostgreSQL"));
    }
    if (!next.isFirst()) {
      return CompletableFuture.failedFuture(
          Failure.failed(
              "a test gateway or the test server was lost, or the run was cancelled, and PostgreSQL"
                  + " cannot give sessions their snapshots back: replay again"));
    }
    return inNewest(
        database -> {
          String token = Takeover.claim(database, loop, next);
          OldRestores.freeSlots(database, restored);
          ReplayAttempt.Ticket ticket =
              prepare(database, stored(capture), next.run(), token, start);
          if (ticket.slice() != null) {
            slicer.begin(database, capture, ticket, ticket.slice());
          }
          var notifications = new Notifications(stored(capture));
          Optional.ofNullable(notificationsByRun.get(next.run())).ifPresent(notifications::follow);
          notificationsByRun.clear();
          notifications.listen(database.url());
          notificationsByRun.put(next.run(), notifications);
          profiler.begin(database, ticket, () -> stored(capture).whole.needs().connections());
          return Json.MAPPER.writeValueAsString(ticket);
        });
  }

  <T> CompletableFuture<T> inNewest(Function<Database, T> work) {
    return onServer(
        server -> {
          try (var database = new Database(url.withDatabase(newest(server)))) {
            return work.apply(database);
          }
        });
  }

  /** Lets a later restore drop the newest database. */
  CompletableFuture<Done> markSpent(Manifest capture) {
    return inNewest(
        database -> {
          database.execute("SET default_transaction_read_only = off");
          restored.markSpent(database, capture.name());
          return Done.DONE;
        });
  }

  TestServer onSeat(int seat) {
    var other = new TestServer(env, cluster.onSeat(seat), vault);
    other.trust(trusted);
    return other;
  }

  CompletableFuture<Done> dropRestores() {
    return onServer(
        server -> {
          OldRestores.dropQuietly(server, restored.all(server));
          return Done.DONE;
        });
  }

  ReplayAttempt.Ticket prepare(
      Database database, StoredCapture stored, String run, String token, @Nullable Cut start) {
    Manifest capture = stored.manifest;
    Beginning beginning = stored.start.beginning();
    Catalog captured = beginning.moment().catalog();
    Catalog catalog = Catalog.read(database);
    Needs needs = stored.whole.needs();
    var roles = new Users(database, beginning, needs);
    AsRestored.requireKept(database);
    Optional<EarlyRestore> early = EarlyRestore.in(database);
    early.ifPresent(roles::requireAsAt);
    database.execute("SET default_transaction_read_only = off");
    var asked = loop.call(() -> new Runs(env, vault).info(run));
    // Before any refusal, which would leave it for good.
    if (asked.restore()) {
      restored.markSpent(database, capture.name());
    }
    for (String code : trusted) {
      loop.call(() -> new Runs(env, vault).note(asked.wholeRun(), Runs.TRUSTS + code));
    }
    new UndoubtedLanguages(beginning.format(), trusted).requireTrustIn(database);
    Optional<CheckedTables> proof = CheckedTables.take(database);
    Disturbances.watch(database, token);
    // After a change by hand, the same rows may print otherwise.
    boolean checked = asked.restore() && proof.filter(it -> it.areUnchanged(database)).isPresent();
    AsRestored.followUpgrade(database, () -> definitionsOf(stored.start));
    var asRestored = new AsRestored(database);
    if (asked.restore()) {
      asRestored.requireSameSchema();
    }
    asRestored.requireLogins(roles.names);
    var defaults = new DefaultSettings(beginning, database, catalog, asRestored);
    List<String> users = needs.users();
    var production = new Schema(captured);
    var test = new Schema(catalog);
    int version =
        Objects.requireNonNullElseGet(
            captured.majorVersion(), () -> stored.start.base().majorVersion(database.url()));
    // A control has the minor version that production runs now.
    Integer minor = isControl ? null : beginning.minorVersion();
    List<Deviation> changes =
        Stream.of(
                defaults.differences(users),
                roles.differences(),
                UpgradeReach.versions(
                    version, minor, beginning.shell().extensions(), catalog, database))
            .flatMap(List::stream)
            .toList();
    List<String> settings =
        changes.stream().filter(Deviation::altersResults).map(Deviation::name).toList();
    var replaced = new ReplacedValues(asRestored, production, test, settings);
    var columnDefaults = new ColumnDefaults(database, production, test, replaced);
    StandIns.install(database, asRestored, columnDefaults, replaced, token);
    Remotes.cutInReplays(database, trusted);
    Optional<RowUse> rows = stored.whole.rowUse();
    rows.ifPresent(it -> RowFunctions.install(database, capture.folder(), it));
    rows.ifPresent(_ -> InsertTriggers.install(database, production));
    rows.filter(it -> it.strays() > 0 || start != null)
        .ifPresent(_ -> RowFunctions.waiveChecks(database, asRestored));

    var layout = new TableMapping(stored.start.digestedCatalog(catalog), catalog);
    Slice slice =
        start == null
            ? null
            : new Slice(
                start.position(),
                Optional.ofNullable(asked.slice())
                    .map(Slice::until)
                    .orElseGet(() -> slicer.open(capture).end - 1));
    if (start == null) {
      requireBase(database, BaseState.of(database, stored), layout, checked);
    } else {
      slicer.requireStart(database, capture, layout, start);
    }
    new RestoredSequences(database, run).checkStart(asRestored);
    Disturbances.begin(database);
    if (!isControl) {
      Environment environment = ServerEnvironment.of(asRestored);
      loop.call(() -> new Runs(env, vault).saveEnvironment(run, environment));
      remarkIfUnlike(asked.wholeRun(), changes);
    }
    var startups = new TreeMap<>(Map.of("", defaults.startupOf("")));
    users.forEach(user -> startups.put(user, defaults.startupOf(user)));
    if (isControl && !Deviation.inWords(changes).isEmpty()) {
      throw Failure.refused(
          "unlike on production, " + String.join("; ", Deviation.inWords(changes)));
    }
    if (isControl) {
      ControlServer.requireLibrariesOf(beginning, this.production, database);
    }
    return new ReplayAttempt.Ticket(
        database.url().database(),
        run,
        token,
        SessionSetup.ownSettings(database.url()),
        typeIds(captured, catalog),
        startups,
        changes,
        capture.folder(),
        asRestored.changedCode(),
        beginning.format().needsMigration(),
        roles.own.orElse(""),
        needs.hasRaces()
            ? loop.call(() -> Races.settled(new Runs(env, vault), capture.folder()))
            : Needs.Causes.ALL,
        layout.added(),
        replaced.untested(),
        unlike(
            capture,
            beginning,
            layout,
            asRestored,
            early.map(it -> roles.missingRights(it.roles())).orElse(List.of())),
        Overrides.of(defaults, roles, needs, asRestored, changes),
        Untested.of(asRestored, production, test, changes, roles, needs.connections()),
        ChangedRules.of(asRestored),
        StandIns.nameOf(database),
        borrowing(capture, asRestored, roles, startups),
        database.isSuperuser() ? Set.of() : tableMakers(stored, asRestored),
        changes.isEmpty() && captured.majorVersion() != null && asked.restore(),
        asked.unordered(),
        isControl,
        asked.restore()
            && !isControl
            && loop.call(() -> new Runs(env, vault).hasNote(asked.wholeRun(), Runs.HAS_CUTS)),
        needs.deallocates()
            || catalog.routines().stream().anyMatch(it -> Hints.saysDeallocate(it.body())),
        WarmUp.rateOf(capture, asked.speed()),
        slice);
  }

  /** All of a run's attempts and slices must test the same thing, whichever command began them. */
  private void remarkIfUnlike(String run, List<Deviation> changes) {
    var runs = new Runs(env, vault);
    loop.call(() -> runs.note(run, SERVERS + Deviation.fingerprint(changes)));
    if (loop.call(() -> runs.notesAfter(run, SERVERS)).size() > 1) {
      loop.call(
          () ->
              runs.remark(
                  run,
                  "the test server changed during the run, and had another version, other settings"
                      + " or other rights for a part of it: replay again"));
    }
  }

  private static Set<String> tableMakers(StoredCapture capture, AsRestored asRestored) {
    CaptureBoundary last = capture.end.findMoment().orElseGet(capture.start::moment);
    return TableMakers.in(asRestored.definitions, last.catalog());
  }

  private RestoredCode definitionsOf(CaptureStart capture) {
    try (var server = new Database(url)) {
      return new Restore(server, Restore.scratchName(), capture.beginning(), capture.base())
          .definitions(trusted);
    }
  }

  private BorrowedRoles.Terms borrowing(
      Manifest capture,
      AsRestored asRestored,
      Users users,
      Map<String, Map<String, String>> startups) {
    List<String> borrowed =
        startups.values().stream()
            .flatMap(it -> Stream.ofNullable(it.get(DefaultSettings.BORROWED)))
            .toList();
    if (borrowed.isEmpty()) {
      return BorrowedRoles.Terms.NONE;
    }
    List<String> own = users.rolesOfLogin();
    List<String> changes = users.changedRoles(borrowed);
    return loop.call(() -> BorrowedRoles.Terms.of(baselines(capture), asRestored, own, changes));
  }

  private Baselines baselines(Manifest capture) {
    return new Baselines(new Runs(env, vault), capture.folder());
  }

  private static void requireBase(
      Database database, BaseState base, TableMapping layout, boolean tablesAreChecked) {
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

  private List<String> unlike(
      Manifest capture,
      Beginning beginning,
      TableMapping layout,
      AsRestored asRestored,
      List<String> missingRights) {
    var unlike =
        new ArrayList<String>(beginning.hasRows() ? beginning.shell().omissions() : List.of());
    unlike.addAll(asRestored.leftOut());
    unlike.addAll(missingRights);

    layout.reorderedHeirs().forEach(table -> unlike.add("the order of the columns of " + table));
    return unlike.isEmpty() || loop.call(baselines(capture)::anyClean) ? List.of() : unlike;
  }

  @Override
  public CompletableFuture<Repeatability> repeatabilityOf(Manifest capture) {
    return env.offload(() -> CapturedRepeatability.of(capture, stored(capture).whole.needs()));
  }

  @Override
  public CompletableFuture<Boolean> answers() {
    return env.offload(
        () -> {
          try (Database server = Database.ifAnswering(url, _ -> {}).orElse(null)) {
            return server != null;
          }
        });
  }

  @Override
  public boolean canRepeat() {
    return false;
  }

  @Override
  public CompletableFuture<Boolean> resumesAtCuts(Manifest capture) {
    return isControl
        ? CompletableFuture.completedFuture(false)
        : Refusals.recover(
            env.offload(() -> slicer.open(capture)).thenApply(_ -> true),
            _ -> CompletableFuture.completedFuture(false));
  }

  @Override
  public CompletableFuture<Long> forgetBelow(String attempt, long position) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public CompletableFuture<List<Uncertainty>> doubtsSoFar(Manifest capture, String attempt) {
    return atEnd(capture, attempt, RunFinisher::doubtsSoFar);
  }

  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt) {
    profiler.end();
    Slice rest = ReplayAttempt.Ticket.parse(attempt).slice();
    return atEnd(
        capture,
        attempt,
        (finish, database) ->
            rest == null ? finish.finalState(database) : slicer.finish(finish, database, rest));
  }

  @Override
  public CompletableFuture<Done> saveProfile(String run) {
    return profiler.save(run);
  }

  <T> CompletableFuture<T> atEnd(
      Manifest capture, String attempt, BiFunction<RunFinisher, Database, T> work) {
    return offload(
        () -> {
          ReplayAttempt.Ticket ticket = ReplayAttempt.Ticket.parse(attempt);
          try (var database = new Database(url.withDatabase(ticket.database()))) {
            database.execute("SET default_transaction_read_only = off");
            Notifications notifications =
                Objects.requireNonNullElseGet(
                    notificationsByRun.get(ticket.run()), () -> new Notifications(stored(capture)));
            return work.apply(new RunFinisher(stored(capture), ticket, notifications), database);
          }
        });
  }

  <T> CompletableFuture<T> onServer(Function<Database, T> work) {
    return offload(
        () -> {
          try (var server = new Database(url)) {
            return work.apply(server);
          }
        });
  }

  private <T> CompletableFuture<T> offload(Supplier<T> work) {
    return env.offload(() -> Standstill.bound(url, work));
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

  private String newest(Database server) {
    return restored
        .newest(server)
        .orElseThrow(
            () ->
                Failure.refused(
                    "this cluster's last restore is gone or kept, or it has restored nothing on "
                        + server.url()
                        + ": run `reprise restore` first"));
  }

  /** Refuses a capture that this server cannot, or must not, take. */
  private Users accept(Database server, StoredCapture capture) {
    acceptBase(server, capture.start);
    capture.segments().forEach(segment -> acceptSessions(server, segment));
    new UndoubtedLanguages(capture.start.format(), trusted).requireTrustIn(capture);
    var users = new Users(server, capture.start.beginning(), capture.whole.needs());
    users.requireRoles();
    return users;
  }

  /** The rest of {@link #accept} comes before each replay. */
  private void acceptWhileRecording(Database server, CaptureStart capture) {
    acceptBase(server, capture);
    if (!capture.beginning().hasRows()) {
      throw Failure.refused(
          "%s has no copy of the rows, so it can be restored only after its stop. `reprise adopt %1$s` can begin now"
              .formatted(capture.name()));
    }
    new UndoubtedLanguages(capture.format(), trusted).requireTrustIn(Stream.of(capture.moment()));
    Users.require(server, capture.beginning().shell().roles());
  }

  private void acceptBase(Database server, CaptureStart capture) {
    if (!capture.opening.backend().equals(Beginning.BACKEND)) {
      throw Failure.refused(capture.name() + " was not captured from PostgreSQL");
    }
    if (isControl) {
      ControlServer.requireFit(url, production, test);
      ControlServer.requireVersionOf(capture.beginning(), server);
      ControlServer.requireSettingsOf(capture.beginning(), production, server);
    }
    ProductionServer.requireOther(server, production, capture.opening.database());
    if (production == null && capture.beginning().hasRows()) {
      ProductionServer.requireUnrelated(server, capture.opening.database());
    }
    if (!isControl && !url.address().equals(firstTest.address())) {
      ControlServer.requireLike(firstTest, server);
    }
  }

  private void acceptSessions(Database server, Segment segment) {
    int sessions = segment.needs().connections();
    long allowed = server.number("SELECT current_setting('max_connections')::int");
    if (allowed < sessions) {
      throw Failure.refused(
          "the capture has %d sessions at once, and the test server's max_connections is %d"
              .formatted(sessions, allowed));
    }
    requireSockets(sessions);
    segment.rowUse().ifPresent(it -> it.requireAllowedOn(server));
  }

  /** Sessions are spread by a hash, so each gateway needs room for more than an even share. */
  private void requireSockets(int sessions) {
    long share = Math.min(sessions, sessions * 5L / (4L * Math.max(1, gateways.size())) + 16);
    boolean fits = true;
    for (Node gateway : gateways) {
      var client = new RpcClient(env, gateway.control());
      long capacity =
          loop.call(
              () ->
                  client
                      .call(ReplayAttempt.CAPACITY, Done.DONE, ANSWER)
                      .handle(
                          (answer, unreachable) -> {
                            env.execute(client::close);
                            return unreachable == null ? answer : share;
                          }));
      if (capacity < share) {
        throw Failure.refused(
            "the capture has %d sessions at once, and the open-file limit of %s leaves room for %d: raise it"
                .formatted(sessions, gateway.name(), capacity));
      }
      fits &= capacity >= sessions;
    }
    fitsOneGate = fits;
  }

  @Override
  public boolean fitsOneGate() {
    return fitsOneGate;
  }
}
