package reprise.store.kv;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.store.kv.StoreAdmin.ClosedWindow;

/**
 * The sequencer's state machine. Each decision becomes a {@link LogRecord}, which it applies to
 * itself and hands to the log. Another ledger that applies the same records has the same state.
 *
 * <p>It knows nothing of durability: its caller holds an answer back until the records so far are
 * safe.
 */
public final class Ledger {
  private final Consumer<LogRecord> log;
  private final RecentBytes keptKeys;

  private String identity = "";
  private long timestamp;

  /** The rank of the try that last emptied the store. */
  private long lastReset;

  private long bulkBytes;
  private long originBytes;
  private @Nullable PendingCheckpoint checkpoint;
  private long oldestWriter;
  private Retention retention = Retention.EVERYTHING;
  private long attempt;
  private boolean attemptLive;
  private @Nullable Run run;
  private Conflicts conflicts = new Conflicts();
  private Windows windows = new Windows();
  private SchemaChanges schemaChanges = new SchemaChanges(List.of());
  private final Counters counters = new Counters();

  /** {@code firstNewPosition} is past every request that may be a repeat. */
  public record Attempt(long number, long firstNewPosition, @Nullable PlantedFault fault) {}

  /** A snapshot can no longer commit once the keys written since take over {@code keyBytes}. */
  public Ledger(Consumer<LogRecord> log, long keyBytes) {
    this.log = log;
    this.keptKeys = new RecentBytes(keyBytes);
  }

  /** The last timestamp handed out. */
  public long timestamp() {
    return timestamp;
  }

  public String identity() {
    return identity;
  }

  /** Begins a sequencer's term. The very first founds the store, under {@code newIdentity}. */
  public void takeOver(String newIdentity) {
    if (identity.isEmpty()) {
      identity = newIdentity;
      empty();
    } else {
      decide(new LogRecord.Elected());
    }
  }

  public StoreSnapshot snapshotAt(long at) {
    return new StoreSnapshot(at, schemaAt(at), windowAt(at));
  }

  /** The ticket's first snapshot, which is at {@code at} if this is the first call. */
  public StoreSnapshot snapshotFor(Ticket ticket, long at) {
    Run current = liveRun(ticket.attempt());
    if (!current.isAnswered(ticket)) {
      decide(new LogRecord.TicketSnapshot(ticket.position(), at));
    }
    long taken = current.firstSnapshot(ticket);
    return new StoreSnapshot(taken, schemaAt(taken), null, current.faultAt(ticket.position()));
  }

  /** A repeat, known by its ticket or else by {@code transaction}, gets the first answer. */
  public CommitResult commit(
      long snapshot, WriteSet writes, long transaction, @Nullable Ticket ticket) {
    if (ticket != null) {
      return commitFor(ticket, snapshot, writes);
    }
    long committed = conflicts.committedAt(transaction);
    if (committed == 0 && !loses(snapshot, writes)) {
      committed = timestamp + 1;
      decide(new LogRecord.Committed(committed, transaction, LogRecord.NO_TICKET, writes));
    }
    return outcome(committed);
  }

  /** Whether the writes lose a conflict, and only to commits up to {@code winners}. */
  public boolean lostBy(long winners, long snapshot, WriteSet writes) {
    return conflicts.loses(snapshot, writes) && !conflicts.loses(winners, writes);
  }

  /** The outcome of a commit that may be on its way. If it has not come yet, it will lose. */
  public CommitResult settle(long snapshot, long transaction) {
    if (conflicts.committedAt(transaction) == 0) {
      requireWriter(snapshot);
      decide(new LogRecord.Fenced(transaction));
    }
    return outcome(conflicts.committedAt(transaction));
  }

  public boolean isFenced(long transaction) {
    return conflicts.committedAt(transaction) < 0;
  }

  private CommitResult outcome(long committed) {
    long at = committed > 0 ? committed : timestamp;
    return new CommitResult(committed > 0, at, windowAt(at));
  }

  private CommitResult commitFor(Ticket ticket, long snapshot, WriteSet writes) {
    Run current = liveRun(ticket.attempt());
    if (!current.isAnswered(ticket)) {
      decide(
          loses(snapshot, writes)
              ? new LogRecord.TicketLost(ticket.position(), timestamp)
              : new LogRecord.Committed(
                  timestamp + 1, 0, ticket.position(), current.applied(ticket, writes)));
    }
    return current.firstCommit(ticket);
  }

  private boolean loses(long snapshot, WriteSet writes) {
    requireWriter(snapshot);
    return conflicts.loses(snapshot, writes);
  }

  private void requireWriter(long snapshot) {
    if (snapshot < oldestWriter) {
      throw SnapshotTooOld.failure();
    }
  }

  public long nextValues(String sequence, int count, long snapshot) {
    long last = counters.last(sequence);
    if (last == 0 && snapshot < retention.horizon()) {
      // It may have been forgotten, and would hand its values out again.
      throw SnapshotTooOld.failure();
    }
    decide(new LogRecord.SequenceAdvanced(sequence, last + count));
    return last + 1;
  }

  public Map<String, Long> sequences() {
    return counters.all();
  }

  public void advanceSequences(Map<String, Long> last) {
    last.forEach((name, value) -> decide(new LogRecord.SequenceAdvanced(name, value)));
  }

  public StoreSnapshot openWindow(String folder, long wallMicros) {
    Windows.Span open = windows.current();
    if (open != null && !open.window.folder().equals(folder)) {
      throw Failure.refused("another capture is recording: " + open.window.folder());
    } else if (open == null && windows.named(folder) != null) {
      throw Failure.refused("this capture has already stopped: " + folder);
    } else if (open == null) {
      decide(new LogRecord.WindowOpened(timestamp + 1, folder, wallMicros));
    }
    return snapshotAt(windows.latest().window.timestamp());
  }

  public String openFolder() {
    Windows.Span open = windows.current();
    return open == null ? "" : open.window.folder();
  }

  /** Logs the age of the open window, if there is one. */
  public void logWindowAge(LongUnaryOperator microsOfWindow) {
    Windows.Span open = windows.current();
    if (open != null) {
      long window = open.window.timestamp();
      decide(new LogRecord.WindowAged(window, microsOfWindow.applyAsLong(window)));
    }
  }

  /** Puts a gateway on the roster of the open window, if there is one. */
  public void enroll(String incarnation) {
    Windows.Span open = windows.current();
    if (open != null && !open.roster.contains(incarnation)) {
      decide(new LogRecord.Enrolled(incarnation));
    }
  }

  /** A gateway's place on a window's roster, or -1. */
  public int seat(String incarnation, Window window) {
    Windows.Span span = windows.at(window.timestamp());
    return span == null ? -1 : span.roster.indexOf(incarnation);
  }

  public ClosedWindow closeWindow(String folder) {
    Windows.Span span = windows.named(folder);
    if (span == null) {
      throw Failure.refused("the store has no capture window " + folder);
    } else if (span.isOpen()) {
      decide(new LogRecord.WindowClosed(timestamp + 1));
    }
    // Each timestamp between a window's own two is a commit's.
    long commits = span.end - span.window.timestamp() - 1;
    return new ClosedWindow(snapshotAt(span.end), List.copyOf(span.roster), commits);
  }

  public void unpin(String folder) {
    decide(new LogRecord.Unpinned(folder));
  }

  /** A late copy of the call does nothing. See {@link StoreAdmin#reset}. */
  public void reset(RestoreTry by) {
    if (windows.current() != null) {
      throw Failure.refused("the store cannot be reset while a capture is recording");
    } else if (by.rank() != lastReset) {
      requireLatest(by);
      lastReset = by.rank();
      empty();
    }
  }

  private void empty() {
    oldestWriter = ++timestamp;
    retention = new Retention(timestamp, false);
    attemptLive = false;
    run = null;
    conflicts = new Conflicts();
    windows = new Windows();
    counters.replaceAll(Map.of());
    schemaChanges = new SchemaChanges(List.of(timestamp));
    LogRecord.Origin origin = origin(true);
    beginAt(origin);
    log.accept(origin);
  }

  public void load(RowPack rows, RestoreTry by) {
    if (windows.current() != null) {
      throw Failure.refused("the store cannot be loaded while a capture is recording");
    }
    requireLatest(by);
    decide(new LogRecord.Loaded(timestamp + 1, rows));
  }

  /** A try that wakes from a pause must not write under the run or the try that overtook it. */
  private void requireLatest(RestoreTry by) {
    if (run != null && run.base > by.seen()) {
      throw Failure.failed(
          "run " + run.name + " has begun on the test store since this restore did");
    } else if (by.rank() < lastReset) {
      throw Failure.failed("another restore has begun on the test store since this one did");
    }
  }

  public long beginAttempt(String name, boolean first, String fault, long reached) {
    PlantedFault.parse(fault, timestamp);
    if (!first) {
      runNamed(name, timestamp < reached);
    }
    decide(new LogRecord.AttemptBegun(name, fault));
    return attempt;
  }

  public boolean isLive(long ofAttempt) {
    return attemptLive && ofAttempt == attempt;
  }

  /** That of the run that began last. */
  public Optional<String> runName() {
    return Optional.ofNullable(run).map(it -> it.name);
  }

  public long ticketBytes() {
    Run current = run;
    return current == null ? 0 : current.ticketBytes();
  }

  /** The attempt that began last. */
  public Attempt attempt() {
    return new Attempt(attempt, run().firstNewPosition(), run().faultAt(0));
  }

  /** Refused if the attempt is over. */
  public void requireLive(long ofAttempt) {
    liveRun(ofAttempt);
  }

  public long forgetBelow(long ofAttempt, long position) {
    if (position > liveRun(ofAttempt).forgottenBelow) {
      decide(new LogRecord.TicketsForgotten(position));
    }
    return timestamp;
  }

  public long endRun(String name, long ofAttempt) {
    Run ended = runNamed(name, attempt < ofAttempt);
    // A command that was taken over must not remove the planted fault under its successor.
    if (ofAttempt == attempt) {
      decide(new LogRecord.RunEnded());
    }
    return ended.foreignCommits;
  }

  /** Lets go of what neither a snapshot from {@code oldestOpen} on, a ticket nor a window needs. */
  public void collect(long oldestOpen) {
    long needed = Math.min(oldestOpen, run == null ? timestamp : run.oldestSnapshot());
    long writer = Math.clamp(needed, oldestWriter, timestamp);
    advance(writer, Math.min(writer, windows.oldestPin()));
  }

  private void advance(long writer, long reader) {
    long horizon = Math.max(retention.horizon(), reader);
    if (writer > oldestWriter || horizon > retention.horizon()) {
      decide(
          new LogRecord.Horizon(writer, new Retention(horizon, run != null && run.readsStale())));
    }
  }

  /** Logs the state as an origin, unless it takes over {@code maxBytes}. Images must follow. */
  public boolean beginCheckpoint(int maxBytes) {
    LogRecord.Origin origin = origin(false);
    if (origin.ledger().length > maxBytes) {
      return false;
    }
    beginAt(origin);
    log.accept(origin);
    return true;
  }

  /** Gives up, for the whole store, the snapshots that one shard has given up. */
  public void giveUpBelow(long horizon) {
    advance(Math.max(oldestWriter, horizon), horizon);
  }

  public void addImage(VersionedRows.Image image, PendingCheckpoint.Place next) {
    giveUpBelow(image.horizon());
    decide(new LogRecord.Image(image.pages(), next));
  }

  public void completeCheckpoint() {
    decide(new LogRecord.ImagesComplete());
  }

  /** The size of the rows that were loaded or imaged since the last origin. */
  public long bulkBytes() {
    return bulkBytes;
  }

  /** The size of the last origin. */
  public long originBytes() {
    return originBytes;
  }

  /** Null once the last origin has all its images. */
  public @Nullable PendingCheckpoint checkpoint() {
    return checkpoint;
  }

  public void apply(LogRecord record) {
    switch (record) {
      case LogRecord.Origin origin -> restore(origin);
      case LogRecord.Image image -> {
        image.pages().forEach(it -> bulkBytes += it.packed().length);
        checkpoint = Objects.requireNonNull(checkpoint).at(image.next());
      }
      case LogRecord.ImagesComplete _ -> checkpoint = null;
      case LogRecord.WindowAged _ -> {}
      case LogRecord.Elected _ -> attemptLive = false;
      case LogRecord.Committed commit -> {
        keptKeys.add(commit.timestamp(), conflicts.add(commit));
        forgetConflictsUpTo(keptKeys.since());
        for (WriteSet.TableWrites writes : commit.writes().tables()) {
          schemaChanges.noteWrite(writes.table(), commit.timestamp());
          // A replay draws no values, and may be rewound.
          if (writes.table().equals(Storage.CATALOG) && commit.position() == LogRecord.NO_TICKET) {
            counters.noteCatalogWrites(writes, commit.timestamp());
          }
        }
        if (run != null) {
          run.apply(commit);
        }
      }
      case LogRecord.Fenced fenced -> conflicts.fence(fenced.transaction(), timestamp);
      case LogRecord.Loaded load -> {
        attemptLive = false;
        run = null;
        counters.keepAll();
        retention = new Retention(load.timestamp(), false);
        forgetConflictsUpTo(load.timestamp());
        schemaChanges = new SchemaChanges(List.of(load.timestamp()));
        bulkBytes += load.rows().plainBytes();
      }
      case LogRecord.LoadedPage load -> {
        conflicts.addExclusive(load.rows().table(), load.timestamp());
        schemaChanges.noteWrite(load.rows().table(), load.timestamp());
        bulkBytes += load.rows().packed().length;
      }
      case LogRecord.TicketLost lost -> run().apply(lost);
      case LogRecord.TicketSnapshot taken -> run().apply(taken);
      case LogRecord.AttemptBegun begun -> {
        if (run == null || !run.name.equals(begun.run())) {
          run = new Run(begun.run(), timestamp);
        }
        run.plant(begun.fault());
        attempt++;
        attemptLive = true;
      }
      case LogRecord.TicketsForgotten forgotten -> run().forgetBelow(forgotten.below());
      case LogRecord.RunEnded _ -> run().plant("");
      case LogRecord.WindowOpened opened ->
          windows.open(new Window(opened.timestamp(), opened.folder(), opened.wallMicros()));
      case LogRecord.Enrolled enrolled -> windows.latest().roster.add(enrolled.incarnation());
      case LogRecord.WindowClosed closed -> windows.latest().end = closed.timestamp();
      case LogRecord.Unpinned unpinned -> {
        Windows.Span span = windows.named(unpinned.folder());
        if (span != null) {
          span.unpin();
        }
      }
      case LogRecord.SequenceAdvanced moved -> counters.advance(moved.sequence(), moved.last());
      case LogRecord.Horizon horizon -> {
        retention = horizon.retention();
        forgetConflictsUpTo(horizon.oldestWriter());
        schemaChanges.forgetBefore(retention.horizon());
        counters.forgetUpTo(retention.horizon());
      }
    }
    if (record instanceof LogRecord.Timed timed) {
      timestamp = timed.timestamp();
    }
  }

  private void decide(LogRecord record) {
    apply(record);
    log.accept(record);
  }

  private void forgetConflictsUpTo(long snapshot) {
    if (snapshot > oldestWriter) {
      oldestWriter = snapshot;
      conflicts.forgetUpTo(snapshot);
    }
  }

  private long schemaAt(long at) {
    // A snapshot below the horizon cannot be read, and must not find a cached schema either.
    return at < retention.horizon() ? -at : schemaChanges.lastSeenBy(at);
  }

  private @Nullable Window windowAt(long at) {
    Windows.Span span = windows.at(at);
    return span == null ? null : span.window;
  }

  private Run run() {
    return Objects.requireNonNull(run);
  }

  /** A backup from earlier in the run has its name, but is {@code behind}. */
  private Run runNamed(String name, boolean behind) {
    if (run == null || !run.name.equals(name) || behind) {
      throw Failure.refused(
          "the test store has been restored or replayed on since run " + name + " began");
    }
    return run;
  }

  private Run liveRun(long ofAttempt) {
    if (!isLive(ofAttempt)) {
      throw Failure.refused("attempt " + ofAttempt + " of the replay is over");
    }
    return run();
  }

  private LogRecord.Origin origin(boolean empty) {
    var out = new ByteWriter();
    out.string(identity).int64(lastReset).varint(oldestWriter).varint(attempt).bool(attemptLive);
    out.bool(run != null);
    if (run != null) {
      run.write(out);
    }
    conflicts.write(out);
    windows.write(out);
    schemaChanges.write(out);
    out.value(counters.all(), KvCodecs.SEQUENCES);
    return new LogRecord.Origin(timestamp, empty, retention, out.toArray());
  }

  private void beginAt(LogRecord.Origin origin) {
    if (origin.empty()) {
      counters.keepAll();
    }
    long prior = checkpoint == null ? bulkBytes : checkpoint.priorBulkBytes();
    checkpoint =
        origin.empty()
            ? null
            : new PendingCheckpoint(origin.timestamp(), prior, PendingCheckpoint.Place.START);
    bulkBytes = 0;
    originBytes = origin.ledger().length;
  }

  private void restore(LogRecord.Origin origin) {
    var in = new ByteReader(origin.ledger());
    retention = origin.retention();
    beginAt(origin);
    identity = in.string();
    // Earlier releases kept a random number here.
    long rank = in.int64();
    lastReset = RestoreTry.isRank(rank, origin.timestamp()) ? rank : 0;
    oldestWriter = in.varint();
    attempt = in.varint();
    attemptLive = in.bool();
    run = in.bool() ? Run.read(in) : null;
    conflicts = Conflicts.read(in);
    windows = Windows.read(in);
    schemaChanges = SchemaChanges.read(in);
    counters.replaceAll(in.value(KvCodecs.SEQUENCES));
  }
}
