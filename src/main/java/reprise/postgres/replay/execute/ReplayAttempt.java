package reprise.postgres.replay.execute;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.CopyData;
import reprise.postgres.raw.SessionState;
import reprise.postgres.replay.change.ChangedRules;
import reprise.postgres.replay.change.ChangedTypes;
import reprise.postgres.replay.change.DefiningCode;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.Overrides;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.compare.Divergence;
import reprise.postgres.replay.compare.Races;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.prepare.ReplacedValues;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.state.cut.Crossing;
import reprise.postgres.state.describe.Beginning;
import reprise.replay.ReplayBackend;
import reprise.run.Exclusion;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.run.UntestedPart;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.vault.Vault;
import tools.jackson.databind.node.ObjectNode;

/** The sessions of a run that are on one loop of a test gateway. */
public final class ReplayAttempt implements ReplayBackend.Sessions {
  /** How many sessions a test gateway's open-file limit lets it replay at once. */
  public static final Method<Done, Long> CAPACITY =
      Method.of("postgres.capacity", Codec.DONE, Codec.LONG);

  private static final int MOST_UNTESTED = 10_000;

  /**
   * What gateways join a run with.
   *
   * @param token by which the database tells this attempt's sessions from all others
   * @param settings those of the replay's own settings that the server has
   * @param types the test database's OIDs for production's own types
   * @param defaults the settings that each user's sessions start with
   * @param changes how those, the users and the versions differ from production's
   * @param changedCode as {@link AsRestored#changedCode} gives them
   * @param earlierFormat whether the capture's steps need a {@link Migration}
   * @param user whom the sessions of production's URL's user become, or empty for the test URL's
   * @param settledRaces as {@link Races#settled} gives them
   * @param added the tables and columns that production did not have at the start
   * @param changedDefaults as {@link ReplacedValues#untested} gives them
   * @param unlike what no restore has as production had, unless a run has shown it to be harmless
   * @param tableMakers as {@link TableMakers#in} gives them, or none under a superuser
   * @param unchanged whether the run restored the base itself, on production's version and settings
   * @param onControl whether the database is on the control server
   * @param resumable whether the run can go on from a cut, once its server has crashed
   * @param deallocates whether code may drop prepared statements, which no reply would show
   * @param pacedRate the mean requests a second at the run's pace, or 0 flat out
   * @param exclusions the run's, where the empty name is that of production's URL's user
   * @param premises what it assumes of the segments to come, or null if the capture had stopped
   * @param slice null in a whole replay's first attempt
   */
  public record Ticket(
      String database,
      String run,
      String token,
      List<String> settings,
      Map<Integer, Integer> types,
      Map<String, Map<String, String>> defaults,
      List<Deviation> changes,
      String captureFolder,
      Set<String> changedCode,
      Boolean earlierFormat,
      String user,
      Long settledRaces,
      Set<String> added,
      List<String> changedDefaults,
      List<String> unlike,
      Overrides overrides,
      Untested untested,
      ChangedRules changedRules,
      DatabaseName databaseName,
      BorrowedRoles.Terms borrowed,
      Set<String> tableMakers,
      Boolean unchanged,
      Boolean unordered,
      Boolean onControl,
      Boolean resumable,
      Boolean deallocates,
      Long pacedRate,
      List<Exclusion> exclusions,
      @Nullable Map<String, String> premises,
      @Nullable Slice slice) {
    /** A run that an earlier release began lacks some. */
    public Ticket {
      token = Objects.requireNonNullElse(token, run);
      defaults = Objects.requireNonNullElse(defaults, Map.of());
      captureFolder = Objects.requireNonNullElse(captureFolder, "");
      changes = Objects.requireNonNullElse(changes, List.of());
      changedCode = Objects.requireNonNullElse(changedCode, Set.of());
      earlierFormat = Objects.requireNonNullElse(earlierFormat, true);
      user = Objects.requireNonNullElse(user, "");
      settledRaces = Objects.requireNonNullElse(settledRaces, 0L);
      added = Objects.requireNonNullElse(added, Set.of());
      changedDefaults = Objects.requireNonNullElse(changedDefaults, List.of());
      unchanged = Objects.requireNonNullElse(unchanged, false);
      unordered = Objects.requireNonNullElse(unordered, false);
      onControl = Objects.requireNonNullElse(onControl, false);
      exclusions = Objects.requireNonNullElse(exclusions, List.of());
      pacedRate = Objects.requireNonNullElse(pacedRate, 0L);
      deallocates = Objects.requireNonNullElse(deallocates, false);
      resumable = Objects.requireNonNullElse(resumable, false);
      unlike = Objects.requireNonNullElse(unlike, List.of());
      overrides = Objects.requireNonNullElse(overrides, Overrides.NONE);
      untested = Objects.requireNonNullElse(untested, Untested.NONE);
      changedRules = Objects.requireNonNullElse(changedRules, ChangedRules.NONE);
      tableMakers = Objects.requireNonNullElse(tableMakers, Set.of());
      borrowed = Objects.requireNonNullElse(borrowed, BorrowedRoles.Terms.NONE);
      databaseName = Objects.requireNonNullElse(databaseName, DatabaseName.UNKNOWN);
    }

    /** With what only the whole capture tells. */
    public Ticket with(List<String> allUnlike, Overrides allOverrides) {
      ObjectNode tree = Json.MAPPER.valueToTree(this);
      tree.putPOJO("unlike", allUnlike).putPOJO("overrides", allOverrides);
      return parse(Json.MAPPER.writeValueAsString(tree));
    }

    public boolean isChangedCodeIn(String statement) {
      return ChangedCode.usedBy(statement, changedCode).isPresent();
    }

    boolean isChangedTypeIn(String statement) {
      ChangedTypes changed = overrides.changedTypes();
      return changed == null ? isChangedCodeIn(statement) : changed.reach(statement);
    }

    public static Ticket parse(String attempt) {
      return Json.MAPPER.readValue(attempt, Ticket.class);
    }
  }

  public final Ticket ticket;
  final ReplayShapes shapes;
  final ExampleRequests examples;
  final WarmUp warmUp;
  final LockHolders holders;
  public final Divergence divergence;

  /**
   * Whether a session has found the gateway's URL to lead to the database that the run prepared.
   */
  boolean hasRightDatabase;

  /** Complete before any session has logged in. */
  private final CompletableFuture<Optional<Migration>> migration;

  private final @Nullable CompletableFuture<Crossing> crossing;
  private final Env env;
  private final Vault vault;
  private final Logins logins;
  private final Outages outages;
  private final Runs runs;
  private final Races races;
  private final BorrowedRoles borrowedRoles;
  private final Set<String> remarks = new HashSet<>();
  private final Set<UntestedPart> untested = new HashSet<>();
  private final Set<String> refreshed = new HashSet<>();
  private final Set<String> provisional = new HashSet<>();
  private final Set<String> withdrawn = new HashSet<>();
  private final Watchdog watchdog;
  final SnapshotKeeper snapshots;
  private @Nullable Failure loss;
  private @Nullable CompletableFuture<FormerRoutines> formerRoutines;
  private final ServerUrl restored;
  private @Nullable CompletableFuture<Done> bypassesNoted;
  private final Set<ReplaySession> sessions = new LinkedHashSet<>();
  private final ServerReplay.Shared shared;

  ReplayAttempt(
      Env env,
      Vault vault,
      ServerUrl url,
      Login login,
      LockHolders holders,
      ServerReplay.Shared shared,
      boolean asyncCommit) {
    this.vault = vault;
    this.env = env;
    this.shared = shared;
    warmUp = shared.newWarmUp(env);
    this.holders = holders;
    ticket = shared.ticket;
    examples = shared.examples;
    shapes = new ReplayShapes(ticket, shared.shapes);
    outages = new Outages(env);
    runs = new Runs(env, vault);
    races = new Races(runs, ticket);
    divergence = new Divergence(this, outages, runs, vault);
    borrowedRoles = new BorrowedRoles(ticket.borrowed, runs, ticket.run);
    restored = url.withDatabase(ticket.database);
    logins =
        new Logins(
            env,
            restored,
            login,
            ticket,
            outages,
            new SharedNotes(runs, ticket.run),
            shared.refusedUsers,
            asyncCommit);
    snapshots = new SnapshotKeeper(env, restored);
    watchdog =
        new Watchdog(
            env,
            restored,
            ticket,
            holders,
            () -> sessions.stream().flatMap(ReplaySession::connection).toList());
    migration =
        ticket.earlierFormat
            ? outages.outlast(
                Outages.RECORDERS, () -> env.offload(() -> Optional.of(migrationFor())))
            : CompletableFuture.completedFuture(Optional.empty());
    crossing = ticket.slice == null ? null : Futures.back(env, shared.crossing(this::readCrossing));
  }

  private CompletableFuture<Crossing> readCrossing() {
    return outages.outlast(Outages.SERVER, () -> env.offload(() -> Crossing.read(restored)));
  }

  private Migration migrationFor() {
    Beginning beginning = Beginning.read(new OffLoop(env), vault, ticket.captureFolder);
    try (var database = new Database(restored)) {
      return new Migration(beginning.moment().catalog(), Catalog.read(database));
    }
  }

  CompletableFuture<FormerRoutines> formerRoutines() {
    if (formerRoutines == null) {
      formerRoutines = outages.outlast(Outages.SERVER, () -> env.offload(this::readFormerRoutines));
    }
    return formerRoutines;
  }

  private FormerRoutines readFormerRoutines() {
    try (var database = new Database(restored)) {
      return new FormerRoutines(new AsRestored(database), ticket.databaseName);
    }
  }

  @Override
  public ReplayBackend.Session open(long session) {
    return ticket.slice == null || crossing == null
        ? newSession()
        : new SliceSession(this, session, ticket.slice, crossing);
  }

  ReplaySession newSession() {
    var opened = new ReplaySession(this, env);
    sessions.add(opened);
    return opened;
  }

  void noteLoss(Failure lost) {
    loss = loss == null && ticket.resumable ? lost : loss;
  }

  @Override
  public Optional<Failure> loss() {
    return Optional.ofNullable(loss);
  }

  @Override
  public boolean startsAtCut() {
    return ticket.slice != null;
  }

  @Override
  public boolean isLogin(Step.Work work) {
    return Directions.decode(work.call().context()).action == Directions.Action.CONNECT;
  }

  @Override
  public boolean isLogout(Step.Work work) {
    return work.kind() == Request.Kind.AUXILIARY
        && Directions.decode(work.call().context()).action == Directions.Action.DISCONNECT;
  }

  @Override
  public void warmUp() {
    warmUp.ask();
  }

  @Override
  public List<String> outOfReach() {
    var unreached = new ArrayList<>(outages.outOfReach());
    if (watchdog.standsStill()) {
      unreached.add(Outages.SERVER + " (it does not answer)");
    }
    return unreached;
  }

  @Override
  public void close() {
    shared.close();
    outages.close();
    watchdog.close();
    snapshots.close();
    List.copyOf(sessions).forEach(ReplaySession::close);
  }

  void closed(ReplaySession session) {
    sessions.remove(session);
  }

  CompletableFuture<byte[]> copyPiece(String key) {
    return outages
        .outlast(Outages.RECORDERS, () -> vault.get(ticket.captureFolder, key))
        .thenApply(blob -> blob.orElseThrow(() -> Failure.refused("no copy is left of " + key)))
        .thenCompose(blob -> env.offload(() -> CopyData.unpack(blob)));
  }

  CompletableFuture<Done> admitUnfenced(SessionState state) {
    return logins.admitUnfenced(state);
  }

  CompletableFuture<Login.Opened> logIn(SessionState state) {
    return migration.thenCompose(_ -> logins.open(state));
  }

  public CompletableFuture<Outcome> judgeRace(
      Directions.Race race, Directions directions, Outcome expected, Outcome outcome) {
    return race == Directions.Race.NONE || !races.reach(directions)
        ? CompletableFuture.completedFuture(outcome)
        : outages.outlast(
            Outages.RECORDERS, () -> races.judge(race, directions, expected, outcome));
  }

  CompletableFuture<Outcome> judgeLogin(
      Step.Work work, Directions.Action action, String text, Outcome outcome) {
    return borrowedRoles.isNeeded()
        ? outages.outlast(Outages.RECORDERS, () -> borrowedRoles.judge(work, action, text, outcome))
        : CompletableFuture.completedFuture(outcome);
  }

  /** Saves a difference for the verdict's reason, unless that has enough of them. */
  public CompletableFuture<Done> remark(String text) {
    return remarks.size() < Runs.MOST_REMARKS && remarks.add(text)
        ? outages.outlast(Outages.RECORDERS, () -> runs.remark(ticket.run, text))
        : Futures.done();
  }

  /** Saves that a change may be why an undecidable step's statement does as {@code how} says. */
  public CompletableFuture<Done> leaveUntested(Step.Work work, String how, String change) {
    return leaveUntested(
        UntestedPart.of(StatementName.of(work.call().statement().label()), how, change));
  }

  /** No capture has the statements behind the rows that a step applies. */
  CompletableFuture<Done> leaveBypassesUntested(String change) {
    if (bypassesNoted == null) {
      bypassesNoted =
          outages
              .outlast(Outages.RECORDERS, () -> RowUse.read(vault, ticket.captureFolder))
              .thenCompose(
                  rows ->
                      Futures.forEach(
                          rows.map(RowUse::tables).orElse(List.of()),
                          8,
                          it -> leaveUntested(Untested.partOfBypass(it, change))));
    }
    return bypassesNoted;
  }

  CompletableFuture<Done> leaveUntested(UntestedPart part) {
    if (untested.size() == MOST_UNTESTED) {
      return remark("more parts are untested than a run can name");
    }
    return untested.add(part)
        ? outages.outlast(Outages.RECORDERS, () -> runs.leaveUntested(ticket.run, part))
        : Futures.done();
  }

  CompletableFuture<Done> noteRefresh(String view) {
    return refreshed.add(view)
        ? outages.outlast(
            Outages.RECORDERS, () -> runs.note(ticket.run, DefiningCode.noteOfRefresh(view)))
        : Futures.done();
  }

  public CompletableFuture<Done> remarkProvisionally(String text) {
    return provisional.add(text)
        ? outages.outlast(Outages.RECORDERS, () -> runs.remarkProvisionally(ticket.run, text))
        : Futures.done();
  }

  public CompletableFuture<Done> withdraw(String text) {
    return provisional.contains(text) && withdrawn.add(text)
        ? outages.outlast(Outages.RECORDERS, () -> runs.withdraw(ticket.run, text))
        : Futures.done();
  }

  Optional<Migration> migration() {
    return migration.join();
  }

  /**
   * The types to parse a statement with: those that production inferred, unless they could hide a
   * change. The server infers the type of a parameter whose own was made during the capture.
   */
  List<Integer> typesOf(Statement captured, Directions directions) {
    List<Integer> declared = captured.parameterTypes();
    if (!infersApart(captured, directions)) {
      boolean kept = mayKeepTypes(directions) && ticket.overrides.infersAlike();
      return translate(kept ? directions.described.keptParameters : declared);
    }
    var types = new ArrayList<>(directions.described.keptParameters);
    for (int i = 0; i < types.size(); i++) {
      if (shapeOf(captured).meetsChangedType(i + 1)) {
        types.set(i, i < declared.size() ? declared.get(i) : Integer.valueOf(0));
      }
    }
    return translate(types);
  }

  /** Whether only its age can give its parameters other types, and production's are not known. */
  public boolean lacksTypes(Statement captured, Directions directions) {
    return directions.is(Directions.Flag.AGED_TYPES)
        && directions.described.keptParameters.isEmpty()
        && !ticket.onControl
        && !shapeOf(captured).meetsOnlyChangedTypes();
  }

  /**
   * Whether a statement runs with production's types, and the server is asked apart which it would
   * infer. Either its age or a change that they do not meet may make them differ.
   */
  boolean infersApart(Statement captured, Directions directions) {
    return directions.is(Directions.Flag.AGED_TYPES)
        && mayKeepTypes(directions)
        && !ticket.overrides.infersAlike()
        && !shapeOf(captured).meetsOnlyChangedTypes();
  }

  /** A control must show what a statement's age does to a test server that cannot keep them. */
  private boolean mayKeepTypes(Directions directions) {
    return !ticket.onControl && !directions.described.keptParameters.isEmpty();
  }

  /** The test database's OIDs for production's types. */
  List<Integer> translate(List<Integer> types) {
    var translated = new ArrayList<Integer>(types.size());
    for (Integer oid : types) {
      translated.add(
          oid >= 0 && oid < Catalog.FIRST_USER_OID ? oid : ticket.types.getOrDefault(oid, 0));
    }
    return translated;
  }

  public ReplayShape shapeOf(Statement captured) {
    return shapes.of(captured);
  }
}
