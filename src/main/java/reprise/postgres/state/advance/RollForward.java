package reprise.postgres.state.advance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowObstacle;
import reprise.postgres.changes.logical.Xids;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.base.LiftedChecks;
import reprise.postgres.state.base.OwnersRights;

/**
 * Takes a database from one position to a later one, by production's row changes. Of each row it
 * writes only the last version, in bulk and by table in parallel.
 *
 * <p>A digest is a sum over rows. So what the changes add to it follows from the rows that they
 * replace and leave, and no table is scanned.
 */
public final class RollForward {
  /** True while production's rows are written. They have passed their checks there. */
  public static final String APPLYING =
      "current_setting('reprise.applying'::text, true) = 'on'::text";

  /** One batch is gathered while another is loaded. */
  private static final long BATCH_BYTES = 24 << 20;

  /** A batch costs some statements for each table, and a row that it has twice is written once. */
  private static final long LARGEST_BATCH_BYTES = 192 << 20;

  private static final int HEAP_PER_BATCH_BYTE = 24;
  private static final long HEAP_PER_PART = 64 << 20;
  private static final int MOST_PARTS_AT_ONCE = 16;
  private static final int READERS = 4;
  private static final int COMMITS_READ_AT_ONCE = 512;
  private static final long BYTES_READ_AHEAD = 2 << 20;

  /** Some commits' edits, and the commits after them for which there was no room yet. */
  private record Read<T>(List<List<RowEdit>> edits, List<T> rest) {}

  private final Database database;
  private final RowKeys keys;
  private final Function<String, List<String>> digestedColumns;
  private final Map<String, Optional<TableLoad>> tables = new ConcurrentHashMap<>();
  private final Set<String> givenUp = ConcurrentHashMap.newKeySet();
  private boolean skipsWhatFails;
  private long batchBytes = BATCH_BYTES;

  /** Digests take each table's columns in the database's order. */
  public RollForward(Database database, RowKeys keys) {
    this(database, keys, _ -> List.of());
  }

  /**
   * @param digestedColumns a table's columns in the order that its digest takes, or none
   */
  public RollForward(
      Database database, RowKeys keys, Function<String, List<String>> digestedColumns) {
    this.database = database;
    this.keys = keys;
    this.digestedColumns = digestedColumns;
  }

  /** Has it leave a table alone once a change does not fit it. A fault still ends the work. */
  public RollForward skippingWhatFails() {
    skipsWhatFails = true;
    return this;
  }

  /** The tables that it has so left alone. */
  public Set<String> givenUp() {
    return givenUp;
  }

  RollForward inBatchesOf(long bytes) {
    batchBytes = bytes;
    return this;
  }

  /**
   * Writes the commits' rows, with triggers off and the database's code running as its owners.
   *
   * @param commits in their order
   * @param changes is called on several threads
   * @return what that adds to each table's digest
   */
  public <T> TableDigests apply(Stream<T> commits, Function<T, List<RowChange>> changes) {
    return roll(commits, changes, true);
  }

  /** Tells what the commits added to production's digests, and leaves the rows as they are. */
  public <T> TableDigests forecast(Stream<T> commits, Function<T, List<RowChange>> changes) {
    return roll(commits, changes, false);
  }

  /**
   * As {@link #apply} or {@link #forecast}, for commits of any size that take all earlier ones of
   * their rows along. It reads the log's parts side by side.
   *
   * @param first sees none of them
   * @param heap its batches take a share of so many bytes
   * @param pulse is called for each part, and may throw
   */
  public TableDigests roll(
      RowLog log, Snapshot first, Xids commits, boolean keep, long heap, Runnable pulse) {
    batchBytes = Math.min(heap / HEAP_PER_BATCH_BYTE, LARGEST_BATCH_BYTES);
    int partsAtOnce = Math.clamp(heap / HEAP_PER_PART, 2, MOST_PARTS_AT_ONCE);
    return roll(
        log.select(
            first,
            commits,
            partsAtOnce,
            changes -> {
              pulse.run();
              return editsOf(changes);
            }),
        keep);
  }

  private <T> TableDigests roll(
      Stream<T> commits, Function<T, List<RowChange>> changes, boolean keep) {
    return roll(read(commits, changes.andThen(this::editsOf)), keep);
  }

  private TableDigests roll(Iterator<List<RowEdit>> edits, boolean keep) {
    if (!edits.hasNext()) {
      return TableDigests.NONE;
    }
    database.execute("SET default_transaction_read_only = off");
    database.muteEventTriggers();
    var owners = new OwnersRights(database);
    owners.lend();
    TableDigests added = LiftedChecks.during(database, APPLYING, () -> load(edits, keep));
    owners.takeBack();
    return added;
  }

  /** A batch may end at any change. Only a deferred check forbids what that leaves, and is off. */
  private TableDigests load(Iterator<List<RowEdit>> commits, boolean keep) {
    try (var loaders = new Loaders(database, keep, this::failed)) {
      while (commits.hasNext()) {
        var batch = new HashMap<TableLoad, NetChanges>();
        for (long bytes = 0; bytes < batchBytes && commits.hasNext(); ) {
          for (RowEdit edit : commits.next()) {
            bytes += batch.computeIfAbsent(edit.table(), _ -> new NetChanges()).add(edit);
          }
        }
        batch.keySet().removeIf(table -> givenUp.contains(table.name));
        loaders.start(batch);
      }
      return loaders.finish();
    }
  }

  private void failed(String table, Failure failure) {
    if (!skipsWhatFails || failure.code != Failure.Code.NONE) {
      throw failure;
    }
    givenUp.add(table);
  }

  /** The iterator of a stream would hold all that one step of a {@code flatMap} gives. */
  private static <T> Iterator<List<RowEdit>> read(
      Stream<T> commits, Function<T, List<RowEdit>> reader) {
    Iterator<Read<T>> groups =
        StreamSupport.stream(
                Spliterators.spliteratorUnknownSize(commits.iterator(), Spliterator.ORDERED), false)
            .gather(Gatherers.windowFixed(COMMITS_READ_AT_ONCE))
            .gather(Gatherers.mapConcurrent(READERS, some -> readAhead(some, reader)))
            .iterator();
    return new Iterator<>() {
      private Iterator<List<RowEdit>> ready = Collections.emptyIterator();
      private Iterator<T> rest = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        return ready.hasNext() || rest.hasNext() || groups.hasNext();
      }

      @Override
      public List<RowEdit> next() {
        if (!ready.hasNext() && !rest.hasNext()) {
          Read<T> group = groups.next();
          ready = group.edits.iterator();
          rest = group.rest.iterator();
        }
        return ready.hasNext() ? ready.next() : reader.apply(rest.next());
      }
    };
  }

  private static <T> Read<T> readAhead(List<T> commits, Function<T, List<RowEdit>> reader) {
    var edits = new ArrayList<List<RowEdit>>();
    for (long bytes = 0; bytes < BYTES_READ_AHEAD && edits.size() < commits.size(); ) {
      edits.add(reader.apply(commits.get(edits.size())));
      for (RowEdit edit : edits.getLast()) {
        bytes += edit.bytes();
      }
    }
    return new Read<>(edits, commits.subList(edits.size(), commits.size()));
  }

  private List<RowEdit> editsOf(List<RowChange> changes) {
    var edits = new ArrayList<RowEdit>(changes.size());
    for (RowChange change : changes) {
      if (change.kind() == RowChange.Kind.TRUNCATE) {
        // It also lists partitioned tables, which hold no rows themselves.
        change.truncated().forEach(it -> table(it).map(RowEdit::emptying).ifPresent(edits::add));
        continue;
      }
      Optional<RowObstacle> obstacle = keys.obstacle(change.table(), change.kind());
      if (change.kind() == RowChange.Kind.DELETE
          && change.before().isEmpty()
          && keys.isUnique(change.table())) {
        // It had no key just then.
        obstacle = Optional.of(RowObstacle.Kind.NO_REPLICA_IDENTITY.on(change.table()));
      }
      Optional<TableLoad> table = table(change.table());
      if (obstacle.isEmpty() && table.isPresent()) {
        edits.add(table.get().editOf(change));
      } else {
        String what = obstacle.orElse(RowObstacle.Kind.MISSING.on(change.table())).describe();
        failed(
            change.table(),
            Failure.failed("production's rows cannot be applied: a transaction " + what));
      }
    }
    return edits;
  }

  private Optional<TableLoad> table(String name) {
    return tables.computeIfAbsent(name, _ -> TableLoad.of(database, name, keys, digestedColumns));
  }
}
