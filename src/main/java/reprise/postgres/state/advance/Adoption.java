package reprise.postgres.state.advance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.base.EventTriggers;
import reprise.postgres.state.base.NewDatabase;
import reprise.postgres.state.base.Remotes;
import reprise.postgres.state.base.Restore;
import reprise.postgres.state.base.Unlogged;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;

/**
 * Makes a physical clone of production a capture's base. It changes nothing on a server until that
 * is proved to be such a clone. Once the clone is topped up, it may be killed and repeated. All but
 * production's last rows can be had while the capture records.
 */
public final class Adoption {
  private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);
  private static final String WRITING =
      "SET default_transaction_read_only = off; SET session_replication_role = replica";

  private final Database server;
  private final CaptureStart start;
  private final Consumer<String> progress;
  private final Beginning beginning;
  private final RecoveryPoint point;

  private final History history;
  private final TopUp topUp;
  private final UnwatchedCommits unwatched;

  /**
   * Proves that the server is a clone from the capture's time, and at once makes it harmless.
   *
   * @param database the clone's name, or null for production's
   * @param progress takes the name of each stage
   */
  public static Adoption begin(
      Database server,
      StoredCapture capture,
      @Nullable String database,
      Consumer<String> progress) {
    RecoveryPoint point = pointOf(capture.start);
    CloneCheck.requireOrigin(server, point, capture.end.recoveryLimit());
    return new Adoption(server, capture.start, KnownCommits.of(capture), database, progress);
  }

  /** As {@link #begin}, for {@link #prepare} alone. It needs production only for a moment. */
  public static Adoption beginWhileRecording(
      Database server,
      CaptureStart capture,
      ServerUrl production,
      @Nullable String database,
      Consumer<String> progress) {
    CloneCheck.requireOrigin(server, pointOf(capture), null);
    KnownCommits known;
    try (var live = new Database(production)) {
      known = KnownCommits.soFar(capture, live);
    }
    return new Adoption(server, capture, known, database, progress);
  }

  private static RecoveryPoint pointOf(CaptureStart capture) {
    RecoveryPoint point = capture.beginning().recovery();
    if (point == null) {
      throw Failure.refused(
          capture.name()
              + " was started without --no-copy, and so has its own rows: just replay it");
    }
    return point;
  }

  private Adoption(
      Database server,
      CaptureStart start,
      KnownCommits known,
      @Nullable String database,
      Consumer<String> progress) {
    this.server = server;
    this.start = start;
    this.progress = progress;
    beginning = start.beginning();
    point = pointOf(start);
    CloneCheck.requireUnused(server, point, Objects.requireNonNullElse(database, point.database()));
    unwatched = UnwatchedCommits.upToNow(server);
    progress.accept("making the clone harmless");
    new CloneQuarantine(server).impose();
    progress.accept("reading the row changes");
    Snapshot first = beginning.moment().snapshot();
    history = new History(known.log().get(), first, point.files().keySet());
    topUp = new TopUp(history, point, first, known.last(), known.cuts());
  }

  /** The name of production's database. */
  public String usualName() {
    return point.database();
  }

  /** Verifies the clone, tops it up and digests it, unless an earlier command has. */
  public BaseState prepare(String name, Set<String> trusted) {
    requireOwned(name);
    RowUse.requireAllowed(server);
    var target = new NewDatabase(server, name, beginning.shell());
    BaseState state;
    try (var clone = new Database(new CloneQuarantine(server).urlOf(name))) {
      clone.execute(WRITING);
      state =
          toppedUp(clone)
              .map(it -> takeUp(clone, it, trusted))
              .orElseGet(() -> verifyAndTopUp(clone, target, trusted));
      if (state.first().equals(TableDigests.NONE)) {
        progress.accept("digesting the clone's tables");
        state = state.withDigests(digestsOf(clone), TableDigests.NONE);
        state.saveIn(clone);
      }
    }
    return state;
  }

  /**
   * Prepares the database, and leaves it as the capture's template.
   *
   * @param mayCopy false if the server may have no room for a second one
   */
  public BaseState run(
      StoredCapture capture,
      Templates templates,
      String name,
      Set<String> trusted,
      boolean mayCopy) {
    BaseState state = prepare(name, trusted);
    var target = new NewDatabase(server, name, beginning.shell());
    if (state.last().equals(TableDigests.NONE)) {
      progress.accept("working out production's last rows");
      state =
          state.withDigests(
              state.first(),
              mayCopy ? lastByCopy(capture, name, state) : last(capture, target, state));
      try (var clone = new Database(target.url)) {
        mendAndSave(clone, state);
      }
    }
    templates.adopt(server, name, start);
    if (state.unverified() != null) {
      LOG.warn(
          "the clone has commits that may be edits, and its statistics may no longer show those. So"
              + " differences are inconclusive until one whole replay on it has had none. To avoid"
              + " that, adopt a clone straight after its recovery, before any restart or"
              + " pg_upgrade");
    }
    List<String> unknown =
        state.last().tables().entrySet().stream()
            .filter(it -> it.getValue().equals(ContentDigests.UNKNOWN))
            .map(Map.Entry::getKey)
            .toList();
    if (!unknown.isEmpty()) {
      LOG.warn(
          "the last rows of {} do not follow from the row changes, and will not be compared",
          TableDigests.some(unknown));
    }
    return state;
  }

  private void requireOwned(String name) {
    String owner =
        server.text("SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = ?", name);
    if (name.equals(server.url().database())) {
      throw Failure.refused(
          "the test URL must name another database than the clone, such as postgres: change it with"
              + " `reprise up --test`");
    }
    if (!server.mayActAs(owner)) {
      throw Failure.refused(
          "the test URL's user needs the role of the clone's owner: GRANT %s TO %s"
              .formatted(Database.quote(owner), Database.quote(server.url().user())));
    }
  }

  private Optional<BaseState> toppedUp(Database clone) {
    Optional<BaseState> state =
        BaseState.read(clone, start)
            .filter(_ -> clone.text("SELECT to_regclass('reprise.restored_on')").isEmpty())
            .filter(_ -> !BaseState.hasOtherDefinitions(clone));
    if (state.isEmpty() && !clone.text("SELECT to_regnamespace('reprise')").isEmpty()) {
      throw point.refuse(
          clone.url() + " is not as its recovery left it, since Reprise has worked on it before");
    }
    return state;
  }

  /**
   * An earlier command may have trusted more. If it took no digests, nothing would show an edit
   * since.
   */
  private BaseState takeUp(Database clone, BaseState found, Set<String> trusted) {
    BaseState saved =
        found.first().equals(TableDigests.NONE) && unwatched.anySinceSaved(clone)
            ? found.asUnverified()
            : found;
    mendAndSave(clone, saved);
    clone.execute("BEGIN");
    BaseState state = saved.lacking(Remotes.cutInClone(clone, point.database(), trusted));
    state.saveIn(clone);
    return state;
  }

  /** Saving erases the trace of a crash. */
  private void mendAndSave(Database clone, BaseState state) {
    if (BaseState.lostUnloggedRows(clone)) {
      clone.execute(WRITING);
      Unlogged.restore(clone, beginning, start.base());
    }
    state.saveIn(clone);
  }

  private BaseState verifyAndTopUp(Database clone, NewDatabase target, Set<String> trusted) {
    progress.accept("verifying the clone");
    var check = new CloneCheck(clone, point);
    check.requireReadable();
    String system = clone.text("SELECT system_identifier::text || '/' FROM pg_control_system()");
    boolean upgraded = !start.opening.database().startsWith(system);
    check.requireSameSchema(beginning.moment(), upgraded);
    boolean counted = check.requireNoCountedWrites();
    ClonePosition.Found found = new ClonePosition(clone, history, point).find();
    int count = found.count();
    long end = topUp.last().clock();
    boolean unverified =
        (counted ? unwatched.butCountedIn(clone, upgraded, point, end) : unwatched)
            .anyAfter(clone, found.genuine());
    check.requireSameFiles(history, count);
    check.requireNoLoggedWrites();
    long position = topUp.positionAfter(count);
    List<Long> missing = topUp.missing(count, position);

    progress.accept("topping the clone up");
    clone.execute("BEGIN");
    CloneQuarantine.dropUserMappings(clone);
    var leftOut = new ArrayList<>(Remotes.cutInClone(clone, point.database(), trusted));
    leftOut.addAll(EventTriggers.muteLogins(clone));
    clone.execute("COMMIT");
    leftOut.addAll(point.omissions());
    leftOut.addAll(CloneQuarantine.stoppedJobs(clone));
    // The row changes have those that production went on to commit.
    clone
        .column(
            "SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database ="
                + " current_database()")
        .forEach(clone::execute);
    target.admitOnlyOwnUser();
    try {
      leftOut.addAll(apply(clone, missing));
    } catch (Failure failure) {
      throw failure.kind == Failure.Kind.FAILED ? point.refuse(Failure.describe(failure)) : failure;
    }
    // Those commits may have added a job, or turned one on.
    new CloneQuarantine(server).impose();
    Unlogged.restore(clone, beginning, start.base());
    var state =
        new BaseState(
            Templates.idOf(start.folder),
            position,
            missing.size(),
            TableDigests.NONE,
            TableDigests.NONE,
            leftOut,
            null);
    if (unverified) {
      state = state.asUnverified();
    }
    state.saveIn(clone);
    return state;
  }

  /** Returns, in words, the generated values that the clone has computed unlike production. */
  private List<String> apply(Database clone, List<Long> commits) {
    var roll = new RollForward(clone, history.keys);
    TableDigests there =
        clone.rows("SELECT FROM pg_attribute WHERE attgenerated = 's' LIMIT 1").isEmpty()
            ? null
            : roll.forecast(commits.stream(), history::changes);
    TableDigests here = roll.apply(commits.stream(), history::changes);
    return here.differences(Objects.requireNonNullElse(there, here)).stream()
        .map(table -> "the generated values of the newest rows of " + table)
        .toList();
  }

  private TableDigests digestsOf(Database clone) {
    var digests = new ConcurrentSkipListMap<>(ContentDigests.ofSequences(clone));
    List<ContentDigests.Source> sources = ContentDigests.sources(clone);
    sources.forEach(it -> digests.put(it.name(), ContentDigests.EMPTY));
    SessionPool.of(clone)
        .forEach(
            ScanRange.of(clone, sources),
            (session, piece) -> {
              ScanSession scan = ScanSession.of(session);
              scan.open(piece.from());
              digests.merge(
                  piece.source().name(), ContentDigests.of(scan, piece), ContentDigests::sum);
            });
    return new TableDigests(new TreeMap<>(digests));
  }

  /** Keeps the dead rows of that work out of the template. */
  private TableDigests lastByCopy(StoredCapture capture, String name, BaseState state) {
    var scratch = new NewDatabase(server, Restore.scratchName(), beginning.shell());
    Templates.endWorkers(server, name);
    scratch.copy(name);
    try {
      scratch.open().close();
      return last(capture, scratch, state);
    } finally {
      scratch.drop();
    }
  }

  private TableDigests last(StoredCapture capture, NewDatabase at, BaseState state) {
    RecoveryLimit limit = capture.end.recoveryLimit();
    try (var database = new Database(at.url)) {
      boolean changesSchema = capture.whole.needs().changesSchema();
      var digests = new FinalDigests(database, history, point, limit);
      if (changesSchema && !isCutThroughout()) {
        digests.loseRewritten(limit);
      }
      return digests.of(
          state.first(), topUp.from(state.position()), capture.end.digests(), changesSchema);
    }
  }

  /** Making a table unlogged is an obstacle to cuts. */
  private boolean isCutThroughout() {
    try {
      Cuts cuts = topUp.cuts().get();
      return cuts.reach() >= cuts.end;
    } catch (Failure failure) {
      if (failure.kind != Failure.Kind.REFUSED) {
        throw failure;
      }
      return false;
    }
  }
}
