package reprise.postgres.replay.verdict;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.model.TableDigests;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.PreparedTransactions;
import reprise.postgres.replay.change.DefiningCode;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.OmissionReach;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.compare.Races;
import reprise.postgres.replay.compare.RowErrors;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.RestoredSequences;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.prepare.Disturbances;
import reprise.postgres.replay.prepare.LeftAlone;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CaptureFormat;
import reprise.postgres.state.describe.MadeDefinitions;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.stored.LateDigests;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.TestDatabase.BeforeScans;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Baselines;
import reprise.run.Finding;
import reprise.run.Runs;
import reprise.run.StatementName;
import reprise.run.Undecidable;
import reprise.run.UntestedPart;

/**
 * Ends a run on the test database, off the loop.
 *
 * @param waits whether it waits for production's scan of the late tables
 */
public record RunFinisher(
    StoredCapture capture,
    ReplayAttempt.Ticket ticket,
    Notifications notifications,
    RowChecks checks,
    WrittenRows written,
    boolean waits) {
  /** Comes after the attempt's last request. */
  public static RunFinisher of(
      StoredCapture capture,
      ReplayAttempt.Ticket ticket,
      Notifications notifications,
      RowChecks checks,
      Database database) {
    return new RunFinisher(
        capture, ticket, notifications, checks, checks.written(database, capture), true);
  }

  public FinalState finalState(Database database) {
    var last = new TreeMap<>(base(database).last().tables());
    Set<String> unscanned = unscanned();
    unscanned.forEach(table -> last.put(table, ContentDigests.EMPTY));
    var expected = new TableDigests(last);
    FinalState state = finalState(database, expected, null, _ -> true).expecting(expected);
    return unscanned.isEmpty() || !waits
        ? state
        : state.noting(
            "Production's last scan did not end, so only the written rows were compared in %s."
                .formatted(TableDigests.some(List.copyOf(unscanned))));
  }

  /** Empty if production's stop has left no table for later. */
  public Optional<BeforeScans> beforeScans(Database database) {
    return late().isEmpty()
        ? Optional.empty()
        : Optional.of(
            new BeforeScans(
                new RunFinisher(capture, ticket, notifications, checks, written, false)
                    .finalState(database),
                undecided()));
  }

  private Set<String> late() {
    return capture.end.late().map(LateDigests::tables).orElse(Map.of()).keySet();
  }

  /** The late tables that only scans can judge. */
  private List<String> undecided() {
    return late().stream()
        .filter(it -> !written.equal().contains(it) && !written.differing().contains(it))
        .sorted()
        .toList();
  }

  /** The tables that are judged by their written rows, since production has no digest of them. */
  private Set<String> unscanned() {
    var unscanned = new TreeSet<>(waits ? written.equal() : late());
    if (!unscanned.isEmpty()) {
      Map<String, TableDigests.Digest> last = productionsLast().tables();
      unscanned.removeIf(table -> !ContentDigests.UNKNOWN.equals(last.get(table)));
    }
    return unscanned;
  }

  /** Those that nothing has compared, though the next restore can. */
  private List<String> underived() {
    return capture.end.late().filter(_ -> waits).map(LateDigests::toDerive).stream()
        .flatMap(Set::stream)
        .filter(table -> !written.equal().contains(table))
        .toList();
  }

  private TableDigests productionsLast() {
    return waits ? capture.end.digests() : capture.end.closing.digests();
  }

  private BaseState base(Database database) {
    return BaseState.of(database, capture, productionsLast());
  }

  private OffLoop loop() {
    return capture.start.loop;
  }

  Runs runs() {
    return new Runs(loop().env(), capture.start.vault);
  }

  private Baselines baselines() {
    return new Baselines(runs(), capture.start.folder);
  }

  /**
   * @param earlier that of a slice which ends before the capture does
   * @param commits tells the IDs of production's transactions that the run has
   */
  public FinalState finalState(
      Database database,
      TableDigests expected,
      @Nullable TableMapping earlier,
      LongPredicate commits) {
    CaptureSource.Closing closing = capture.end.closing;
    PreparedTransactions.rollBack(database, database.url().database());
    Catalog catalog = Catalog.read(database);
    CaptureFormat format = format();
    Catalog last = capture.end.findMoment().map(CaptureBoundary::catalog).orElse(catalog);
    TableMapping layout = earlier != null ? earlier : new TableMapping(last, catalog);
    Set<String> unscanned = unscanned();
    var contents =
        new Contents(database, expected, layout, ticket.added(), it -> !unscanned.contains(it));
    unscanned.stream().filter(it -> !written.equal().contains(it)).forEach(contents::addDifference);
    contents.excuseStaleViews(base(database).first(), view -> !isRefreshedAfterChange(view));
    Needs.Causes causes = capture.whole.needs().causes();
    // Such a view only repeats tables that are compared, as of a moment that is not known.
    contents.excuseViews(
        view ->
            (isInDoubt(closing, view) || (causes.of(view) & Needs.Causes.RACES) != 0)
                && leavesOut(view));
    var notes = new ArrayList<>(format.caveat());
    var doubtful = new ArrayList<>(contents.views());
    if (!waits) {
      // At worst they differ, so they prove no regression and settle no race.
      doubtful.addAll(undecided());
    }
    Disturbances disturbances = disturbances(database);
    notes.addAll(disturbances.notes());
    long foreignWrites = disturbances.commits();

    List<String> differing =
        expected.differences(contents.digests()).stream()
            .filter(table -> !isInDoubt(closing, table))
            .toList();
    long lost = foreignWrites == 0 ? lostRaces(causes, differing) : 0;
    if (lost != 0) {
      doubtful.addAll(causes.tablesOf(lost));
      notes.add(
          "Writes that raced in production may have come out differently."
              + ((lost & ~causes.followingPlans()) == 0
                  ? ""
                  : " A replay without --no-restore in which all that depends on them matches"
                      + " would settle that."));
    }
    RowFindings rows = rowFindings(database, doubtful);
    // To name a row takes a scan.
    rows.compareRows(
        checks.overwrites, waits ? expected.differences(contents.digests()) : List.of(), commits);
    rows.overwritten.forEach(table -> contents.addDifference(TableDigests.overwritten(table)));
    notes.addAll(rows.notes);
    if (rows.diverged) {
      doubtful.add(Touch.EVERY_TABLE);
    }
    List<String> unexplained =
        expected.differences(contents.digests()).stream()
            .filter(table -> !covers(doubtful, table) && !isInDoubt(closing, table))
            .toList();
    Optional<Finding> first = firstMismatch();
    var lessons = new LoginFindings(loop(), runs(), ticket);
    if (waits
        && unexplained.isEmpty()
        && foreignWrites == 0
        && rows.doubt().isEmpty()
        && !rows.diverged
        && first.isEmpty()) {
      lessons.noteClean();
      unverifiedClone(database).ifPresent(it -> it.noteClean(ticket.run()));
    }
    lessons.addDoubts(unexplained, doubtful, notes);
    if (!ticket.added().isEmpty()) {
      notes.add(
          "Added since the restore, and not compared: "
              + String.join(", ", new TreeSet<>(ticket.added()))
              + ".");
    }
    if (!contents.uncompared.isEmpty()) {
      notes.add("Not compared: " + String.join(", ", contents.uncompared) + ".");
    }
    if (earlier == null) {
      compareDefinitions(database);
    }
    capture.end.failedBypasses().stream()
        .flatMap(table -> ticket.untested().partsOfBypass(table).stream())
        .forEach(this::leaveUntested);
    if (ticket.premises() != null) {
      leaveBypassesUntested();
    }
    var positions = new RestoredSequences(database, ticket.run());
    capture
        .end
        .sequences()
        .filter(_ -> ticket.slice() == null)
        .ifPresent(
            sequences -> {
              positions.checkEnd(sequences, last, ticket.changedCode());
              sequences.applyTo(database);
              if (!sequences.positions().isEmpty()) {
                notes.add("The last values of sequences are copied from production.");
              }
            });
    positions.accept();
    List<String> unlike = Deviation.inWords(ticket.changes());
    if (!unlike.isEmpty()) {
      notes.add("Unlike on production, " + String.join("; ", unlike) + ".");
    }
    String untested =
        disturbances.ofServer().orElseGet(() -> untested(positions, rows, contents, last, catalog));
    notes.addAll(notifications.notes());
    return new FinalState(
        contents.digests(),
        foreignWrites,
        doubtful,
        String.join(" ", notes),
        doubts(
            database,
            disturbances,
            rows,
            first.filter(_ -> RowErrors.mayExplainAll(unexplained, causes, last))),
        untested);
  }

  /** A definition that the user has changed since the restore differs on purpose. */
  private void compareDefinitions(Database database) {
    Optional<String> upgrade = ticket.untested().anyUpgrade();
    MadeDefinitions made = upgrade.isEmpty() ? null : capture.end.madeDefinitions().orElse(null);
    for (String object : made == null ? List.<String>of() : made.differencesIn(database)) {
      if (!ticket.untested().reach().leadsToChangedDefinition(object)) {
        leaveUntested(
            UntestedPart.of(object + ", as a schema change left it", upgrade.orElseThrow()));
      }
    }
  }

  /** A follower's gateways could not, since only the stop tells all their tables. */
  private void leaveBypassesUntested() {
    for (String table : capture.whole.rowUse().map(RowUse::tables).orElse(List.of())) {
      ticket
          .untested()
          .anyUpgrade()
          .ifPresent(it -> leaveUntested(Untested.partOfBypass(table, it)));
    }
  }

  private void leaveUntested(UntestedPart part) {
    loop().call(() -> runs().leaveUntested(ticket.run(), part));
  }

  /** A refresh that leaves production's rows as they were may still give other ones here. */
  private boolean isRefreshedAfterChange(String digestName) {
    String view = digestName.substring(ContentDigests.VIEW.length());

    return ticket
            .untested()
            .reach()
            .from(view)
            .or(() -> ticket.untested().upgradeBehind(view))
            .isPresent()
        && Stream.of(Tokens.of(view).lastName(), DefiningCode.ANY_VIEW)
            .anyMatch(
                it ->
                    loop()
                        .call(() -> runs().hasNote(ticket.run(), DefiningCode.noteOfRefresh(it))));
  }

  /** Whether a view in doubt can go uncompared. It is then untested, if an upgrade reaches it. */
  private boolean leavesOut(String digestName) {
    String view = digestName.substring(ContentDigests.VIEW.length());
    if (ticket.untested().reach().from(view).isPresent()) {
      return false;
    }
    ticket
        .untested()
        .upgradeBehind(view)
        .map(it -> UntestedPart.of("the refresh of " + view, it))
        .ifPresent(this::leaveUntested);
    return true;
  }

  /** Settles the races that it can, and gives those of the others that may have been lost. */
  private long lostRaces(Needs.Causes causes, List<String> differing) {
    long open = Needs.Causes.RACES & ~ticket.settledRaces();
    if (open == 0) {
      return 0;
    }
    var races = new Races(runs(), ticket);
    long unproved =
        differing.stream().mapToLong(causes::of).reduce(causes.followingPlans(), (a, b) -> a | b);
    return open & ~loop().call(() -> races.settle(unproved)) & loop().call(races::lost);
  }

  private RowFindings rowFindings(Database database, List<String> doubtful) {
    CaptureSource.Closing closing = capture.end.closing;
    return new RowFindings(
        capture,
        database,
        ticket,
        table -> covers(doubtful, table) || closing.taints(table, 1, Uncertainty.END));
  }

  public boolean hasMismatch() {
    return firstMismatch().isPresent();
  }

  private Optional<Finding> firstMismatch() {
    var found = new ArrayList<Finding>();
    loop()
        .call(
            () -> runs().findings(ticket.run(), 1, first -> completedFuture(found.addAll(first))));
    return found.stream().findFirst();
  }

  public List<Uncertainty> doubtsSoFar(Database database) {
    Disturbances disturbances = disturbances(database);
    return disturbances.commits() == 0
        ? doubts(database, disturbances, rowFindings(database, List.of()), firstMismatch())
        : List.of(
            Uncertainty.whole(Cause.TEST_DISTURBED, "someone else wrote to the test database"));
  }

  private Disturbances disturbances(Database database) {
    BaseState base = base(database);
    return Disturbances.of(
        database,
        capture.whole.needs().changesSchema(),
        LeftAlone.of(
            capture.start.moment(),
            capture.end.findMoment(),
            base.first(),
            base.last(),
            ticket.changedCode()));
  }

  /** {@code first} is the first mismatch, unless a table differs that no bad row can reach. */
  private List<Uncertainty> doubts(
      Database database, Disturbances disturbances, RowFindings rows, Optional<Finding> first) {
    return Stream.of(
            disturbances.doubt(),
            first.flatMap(RowErrors::doubt),
            rows.doubt(),
            doubtAboutRestore(database),
            unverifiedClone(database).flatMap(UnverifiedClone::doubt))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<UnverifiedClone> unverifiedClone(Database database) {

    return Optional.ofNullable(base(database).unverified())
        .map(id -> new UnverifiedClone(loop(), baselines(), id));
  }

  private CaptureFormat format() {
    return capture.start.format();
  }

  private Optional<Uncertainty> doubtAboutRestore(Database database) {
    if (format().hasEarlierOrder() && !loop().call(baselines()::anyClean)) {
      return Optional.of(
          Uncertainty.whole(
              Cause.EARLIER_ORDER,
              "an earlier release's order of requests may be why the replay differs. "
                  + Baselines.ADVICE));
    }
    if (ticket.unlike().isEmpty()) {
      return Optional.empty();
    }
    String detail =
        "a restore cannot copy %s, which may be why the replay differs. %s"
            .formatted(String.join(", or ", ticket.unlike()), Baselines.ADVICE);
    Catalog production = capture.start.moment().catalog();
    Optional<OmissionReach> reach = OmissionReach.of(ticket.unlike(), database, production);
    reach.ifPresent(
        it ->
            loop()
                .call(
                    () ->
                        new Captures(loop().env(), capture.start.vault)
                            .read(capture.manifest, it)));
    return reach
        .map(it -> it.doubt(detail))
        .or(() -> Optional.of(Uncertainty.whole(Cause.INEXACT_RESTORE, detail)));
  }

  private String untested(
      RestoredSequences positions,
      RowFindings rows,
      Contents contents,
      Catalog production,
      Catalog test) {
    var untested = new ArrayList<>(positions.findings());
    var changed = new HashSet<>(ticket.changedCode());
    if (ticket.changes().stream().anyMatch(it -> it.isSetting("session_replication_role"))) {
      // It decides which triggers fire.
      test.relations().forEach(table -> changed.add(table.name()));
    }
    Map<String, Set<String>> varying = capture.whole.needs().chanceChannels();
    untested.addAll(notifications.findings(production, test, changed, varying, wasUndecidable()));
    if (!ticket.changedDefaults().isEmpty()) {
      untested.addFirst(
          "the changed defaults of %s ran, but their values were replaced by production's and not compared"
              .formatted(String.join(", ", ticket.changedDefaults())));
    }
    untested.addAll(ticket.overrides().untested());
    untested.addAll(ticket.borrowed().untested());
    untested.addAll(rows.untested);
    Optional<String> changes =
        ticket
            .untested()
            .reach()
            .fromAnywhere()
            .or(() -> ticket.untested().anyUpgrade().map("the server's version (%s)"::formatted));
    List<String> underived = underived();
    if (!underived.isEmpty()) {
      untested.add(
          "production's last scan did not end, so its rows of %s were not compared: replay again"
              .formatted(TableDigests.some(underived)));
    } else if (!contents.unknown().isEmpty()) {
      changes
          .map(
              it ->
                  "the capture lacks the last rows of %s, which may differ after these changes: %s"
                      .formatted(TableDigests.some(contents.unknown()), it))
          .ifPresent(untested::add);
    }
    if (format().needsMigration()) {
      changes.ifPresent(
          it -> untested.add("the capture is too old to vouch for these changes: " + it));
    }
    untested.addAll(loop().call(() -> runs().remarks(ticket.run())));
    return String.join("; ", untested);
  }

  private Predicate<String> wasUndecidable() {
    var all = new Undecidable(loop().call(() -> runs().undecidableGroups(ticket.run())), List.of());
    return text -> all.countOf(Set.of(StatementName.of(text))) > 0;
  }

  /** Whether a taint may last to where the run's rows are compared. */
  private boolean isInDoubt(CaptureSource.Closing closing, String table) {
    return closing.taints(table, ticket.slice() != null ? 1 : Uncertainty.END, Uncertainty.END);
  }

  private static boolean covers(List<String> tables, String table) {
    return tables.contains(table) || tables.contains(Touch.EVERY_TABLE);
  }
}
