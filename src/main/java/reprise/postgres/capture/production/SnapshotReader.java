package reprise.postgres.capture.production;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.scan.ScanSession;
import reprise.postgres.state.scan.Stakes;

/**
 * Reads production under one snapshot, and keeps no client waiting. One session holds the snapshot
 * and no lock. Each piece of work borrows it in a transaction of its own, so that it holds only its
 * own locks, and can be repeated if the {@link LockGuard} ends it.
 */
public final class SnapshotReader implements AutoCloseable {
  /** For each try at a piece of work. Beside steady schema changes, some needs a little time. */
  private static final List<Duration> GRACES =
      Stream.of(0, 0, 50, 150, 300).map(Duration::ofMillis).toList();

  private static final String VERSIONS = Database.script(SnapshotReader.class, "versions.sql");

  /** Changes when any lasting relation, routine, type or schema does. */
  private static final String OBJECTS =
      """
      SELECT sum(hashtext(concat(oid, ' ', xmin))) FROM (
        SELECT oid, xmin, relnamespace FROM pg_class
        UNION ALL SELECT oid, xmin, pronamespace FROM pg_proc
        UNION ALL SELECT oid, xmin, typnamespace FROM pg_type
        UNION ALL SELECT oid, xmin, oid FROM pg_namespace) AS objects
      WHERE relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_')
      """;

  /** The function takes a reader's lock, and frees it at once. */
  private static final String AWAIT_STUCK_LOCKERS =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
      SELECT pg_relation_size(relation) FROM locks JOIN pg_class ON oid = relation
      WHERE granted AND mode = 'AccessExclusiveLock' AND relpersistence <> 't'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND EXISTS (SELECT FROM locks waiting JOIN pg_stat_activity USING (pid)
          WHERE NOT waiting.granted AND NOT starts_with(application_name, 'reprise '))
      """;

  private static final List<Long> WHOLE_DATABASE = List.of(0L);

  /** Production keeps half of its parallel workers' cores to itself. */
  private static final int SHARE_OF_WORKERS = 2;

  /** {@link LockWaits} limits waits. A scan must begin at its table's first row. */
  private static final String SETTINGS =
      "SET lock_timeout = 0; SET synchronize_seqscans = off; SET enable_tidscan = on";

  /** Something about a relation that held under the snapshot, and holds no more. */
  public record Change(long relation, boolean ofFile) {}

  public final Stakes stakes;
  private final LockGuard guard;
  private final Set<Long> contended;
  private final Set<Integer> xids;
  private final Database holder;
  private @Nullable Database worker;
  private String exported = "";

  /** The guard's count from before the worker connected. */
  private String yields = "";

  /** Whether it is one of another reader's crew. */
  private final boolean hired;

  private final boolean standby;

  /** Whether the worker is in the transaction that {@link #lock} began. */
  private boolean locked;

  /**
   * Adds to {@code contended} each relation that it gives way for, or finds changed.
   *
   * @param patience how long a read may wait for a lock
   */
  SnapshotReader(
      ServerUrl url, String folder, Set<Long> contended, Duration patience, Stakes stakes) {
    this.stakes = stakes;
    this.contended = contended;
    xids = ConcurrentHashMap.newKeySet();
    hired = false;
    guard = new LockGuard(url, folder, patience);
    try {
      standby = guard.database.text("SELECT pg_is_in_recovery()").equals("t");
      worker(Duration.ZERO);
      holder = new Database(guard.readerUrl(Duration.ZERO));
    } catch (RuntimeException error) {
      dropWorker();
      guard.close();
      throw error;
    }
  }

  private SnapshotReader(SnapshotReader leader) {
    stakes = leader.stakes;
    guard = leader.guard;
    contended = leader.contended;
    xids = leader.xids;
    holder = leader.holder;
    exported = leader.exported;
    hired = true;
    standby = leader.standby;
    worker(Duration.ZERO);
  }

  /** Sees the present. It is for queries that lock no table of the user's. */
  public Database present() {
    return guard.database;
  }

  /**
   * Tries to lock these tables ahead of the snapshot and until {@link #unlock}, so that no change
   * comes before they are read. Clients may have to wait longer after more {@code failures}.
   */
  public void lock(Set<Long> tables, int failures) {
    List<String> names =
        guard.database.column(
            "SELECT oid::regclass FROM pg_class WHERE oid = ANY (?::bigint[]::oid[]) AND relkind <>"
                + " 'm' AND relpersistence <> 't'",
            tables.stream().mapToLong(Long::longValue).toArray());
    if (!names.isEmpty()) {
      worker(GRACES.get(Math.min(failures, GRACES.size() - 1)));
      locked = true;
      whileLocked(begin() + "; LOCK " + String.join(", ", names) + " IN ACCESS SHARE MODE");
    }
  }

  public void unlock() {
    if (locked) {
      whileLocked("ROLLBACK");
      locked = false;
    }
  }

  /** There it can read the catalog, and cannot scan. */
  public boolean isOnAStandby() {
    return standby;
  }

  /** Takes the snapshot. */
  public Snapshot freeze() {
    Snapshot snapshot = onHolder(CaptureBoundary::freeze);
    if (locked) {
      whileLocked(importSnapshot());
    }
    return snapshot;
  }

  /** Takes one that another reader has {@link #exported}, and still holds. */
  public void adopt(String snapshot) {
    onHolder(
        database ->
            run(
                database,
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
                    + Database.literal(snapshot)));
  }

  /** Lets the snapshot go, so that another can be taken. */
  public void thaw() {
    exported = "";
    onHolder(database -> run(database, "ROLLBACK"));
  }

  /** The snapshot's name, for other sessions. */
  public String exported() {
    if (exported.isEmpty()) {
      exported = onHolder(database -> database.text("SELECT pg_export_snapshot()"));
    }
    return exported;
  }

  /** Runs the work under the snapshot, and again if the guard or the server made it give way. */
  public <T> T read(Function<Database, T> work) {
    // If this fails, so does the holder's transaction, and no later question could tell why.
    exported();
    long wanted = 0;
    for (Duration grace : GRACES) {
      guard.requireRunning();
      try {
        if (wanted != 0) {
          inTransaction(grace, SnapshotReader::awaitStuckLockers);
        }
        return inTransaction(grace, work);
      } catch (Failure failure) {
        dropWorker();
        if (failure.kind != Failure.Kind.FAILED) {
          throw failure;
        }
        guard.requireRunning();
        requireSnapshot();
        Optional<Long> gaveWay = guard.gaveWay(yields);
        if (gaveWay.isEmpty() && failure.code != Failure.Code.DEADLOCK) {
          throw blame(failure);
        }
        wanted = gaveWay.orElse(0L);
        contended.add(wanted);
      }
    }
    throw new Overtaken("a client needed a lock on " + name(wanted));
  }

  /**
   * Waits, with no lock of its own, for those who keep readers out of a relation while any client
   * waits for a lock. Work that held other locks meanwhile could come to deadlock them.
   */
  static Done awaitStuckLockers(Database database) {
    return run(database, AWAIT_STUCK_LOCKERS);
  }

  /**
   * As {@link #read}, for queries of these relations. They run no code that is newer than the
   * snapshot.
   */
  public <T> T scan(List<Long> relations, Function<ScanSession, T> work) {
    return read(
        database ->
            relations.equals(WHOLE_DATABASE)
                ? work.apply(ScanSession.of(database))
                : new CheckedScan(database, guard.database, relations, this::overtaken)
                    .run(stakes, xids, work));
  }

  /** As {@link #scan}, of tables that must still be as the snapshot knew them. */
  <T> T readTables(List<Long> tables, Function<ScanSession, T> work) {
    return scan(
        tables,
        scan -> {
          T result = work.apply(scan);
          if (!tables.equals(WHOLE_DATABASE)) {
            requireNone(changes(scan.database(), tables));
          }
          return result;
        });
  }

  /** The low 32 bits of each transaction ID that its scans and its crew's have used up. */
  public List<Integer> xids() {
    return List.copyOf(xids);
  }

  /** More readers under the same snapshot. Any would queue behind a client who waits for a lock. */
  public SessionPool<SnapshotReader> crew() {
    exported();
    return new SessionPool<>(
        this,
        locked || hired ? 1 : SessionPool.sizeFor(guard.database, SHARE_OF_WORKERS),
        () -> new SnapshotReader(this),
        SnapshotReader::dropWorker);
  }

  /** What was read so far is worthless if any change since the snapshot {@code matters}. */
  public void requireUnchanged(Predicate<Change> matters) {
    requireNone(
        read(database -> changes(database, WHOLE_DATABASE)).stream().filter(matters).toList());
  }

  /** Fails as {@link Overtaken} if the snapshot has given way. */
  public void requireSnapshot() {
    onHolder(database -> run(database, "SELECT"));
  }

  @Override
  public void close() {
    dropWorker();
    holder.close();
    guard.close();
  }

  /** An error such as a missing table or routine may come from any change of the schema. */
  private RuntimeException blame(Failure failure) {
    requireNone(onHolder(database -> changes(database, WHOLE_DATABASE)));
    return onHolder(database -> database.text(OBJECTS)).equals(guard.database.text(OBJECTS))
        ? failure
        : new Overtaken("the schema changed during a read, which failed: " + failure.getMessage());
  }

  private <T> T inTransaction(Duration grace, Function<Database, T> work) {
    try {
      if (locked) {
        return work.apply(requireNonNull(worker));
      }
      Database database = worker(grace);
      database.execute(begin() + "; " + importSnapshot());
      T result = work.apply(database);
      database.execute("ROLLBACK");
      return result;
    } catch (Overtaken overtaken) {
      dropWorker();
      throw overtaken;
    }
  }

  /** If the locks are lost, each read takes its own and finds out what has changed. */
  private void whileLocked(String sql) {
    try {
      requireNonNull(worker).execute(sql);
    } catch (Failure _) {
      dropWorker();
    }
  }

  /** A scan may make temporary objects. Every transaction is rolled back. */
  private String begin() {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ" + (standby ? "" : " READ WRITE");
  }

  private String importSnapshot() {
    return "SET TRANSACTION SNAPSHOT " + Database.literal(exported());
  }

  private <T> T onHolder(Function<Database, T> work) {
    try {
      return work.apply(holder);
    } catch (Failure failure) {
      guard.requireRunning();
      if (guard.hasActed()) {
        throw new Overtaken(
            "a client waited for older snapshots, as CREATE INDEX CONCURRENTLY does");
      }
      throw failure;
    }
  }

  private List<Change> changes(Database underSnapshot, List<Long> tables) {
    long[] oids = tables.stream().mapToLong(Long::longValue).toArray();
    var present = new HashSet<>(guard.database.rows(VERSIONS, oids, oids));
    return underSnapshot.rows(VERSIONS, oids, oids).stream()
        .filter(fact -> !present.contains(fact))
        .map(fact -> new Change(Long.parseLong(fact.getFirst()), fact.getLast().equals("t")))
        .toList();
  }

  private void requireNone(List<Change> changes) {
    if (!changes.isEmpty()) {
      contended.addAll(changes.stream().map(Change::relation).collect(Collectors.toSet()));
      throw overtaken(changes.getFirst().relation);
    }
  }

  private Overtaken overtaken(long relation) {
    contended.add(relation);
    return new Overtaken(name(relation) + " was truncated, altered or dropped");
  }

  private String name(long relation) {
    return guard.database.text(
        "SELECT coalesce(min(oid::regclass::text), 'an object') FROM pg_class"
            + " WHERE oid = ?::bigint::oid",
        relation);
  }

  private Database worker(Duration grace) {
    ServerUrl url = guard.readerUrl(grace);
    if (worker == null || !worker.url().equals(url)) {
      dropWorker();
      yields = guard.yields();
      worker = new Database(url);
      worker.execute(SETTINGS);
    }
    return worker;
  }

  private void dropWorker() {
    if (worker != null) {
      worker.close();
      worker = null;
      locked = false;
    }
  }

  private static Done run(Database database, String sql) {
    database.execute(sql);
    return Done.DONE;
  }
}
