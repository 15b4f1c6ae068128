package reprise.postgres.changes.wal;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.changes.wal.SequenceMoves.Move;
import reprise.postgres.changes.wal.SequenceMoves.Origin;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * The transactions that committed on production's server since a capture's start, in parts in the
 * vault. Each part carries on from an earlier one, so anyone may add the next, and two who do so at
 * once only repeat each other.
 */
public final class WalCommits {
  /** How long one part is followed for. */
  static final Duration ROUND = Duration.ofSeconds(5);

  private static final String PARTS = "trail/";
  private static final String SEQUENCES = "trail-sequences/";
  private static final String SERVING = "trail-serving/";
  private static final String RESTARTS = "trail-restarts/";
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int READS_AT_ONCE = 4;
  private static final int MAX_COMMITS = 500_000;
  private static final String WRITING =
      """
      SELECT backend_xid FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xid IS NOT NULL
        AND backend_type IS DISTINCT FROM 'autovacuum worker'
      UNION ALL SELECT transaction FROM pg_prepared_xacts WHERE database = current_database()
      """;

  /**
   * What the parts tell beside their commits.
   *
   * @param whole whether each part begins where others end
   * @param madeUnlogged whether anyone made an unlogged relation in the database
   */
  public record Summary(boolean whole, boolean madeUnlogged) {}

  /** The server's clock when a transaction had all its locks, and had freed none. */
  public record CommitTime(int xid, long micros) {
    static final Codec<CommitTime> CODEC =
        new Codec<>(
            (it, out) -> out.int32(it.xid).signed(it.micros),
            in -> new CommitTime(in.int32(), in.signed()));
  }

  /**
   * @param from where it begins, or 0 for the first
   * @param open the transactions that had written and not ended at {@code position}
   * @param times those of the commits that changed the catalog
   * @param undone as {@link #undone()} gives them
   */
  private record Part(
      long from,
      long position,
      List<WalTransaction> open,
      List<WalTransaction> commits,
      boolean madeUnlogged,
      List<Move> moves,
      List<CommitTime> times,
      List<WalTransaction> undone) {
    static final Codec<Part> CODEC = new Codec<>(Part::write, Part::read);

    private void write(ByteWriter out) {
      out.varint(0).varint(from).varint(position);
      out.list(open, WalTransaction.CODEC).list(commits, WalTransaction.CODEC).bool(madeUnlogged);
      out.list(moves, Move.CODEC).list(times, CommitTime.CODEC).list(undone, WalTransaction.CODEC);
    }

    /**
     * Before format 5, a part began with its position, which is never 0. Before 9, it had no moves
     * or times, and before 12 nothing undone.
     */
    private static Part read(ByteReader in) {
      long position = in.varint();
      return position == 0
          ? new Part(
              in.varint(),
              in.varint(),
              in.list(WalTransaction.CODEC),
              in.list(WalTransaction.CODEC),
              in.bool(),
              in.hasMore() ? in.list(Move.CODEC) : List.of(),
              in.hasMore() ? in.list(CommitTime.CODEC) : List.of(),
              in.hasMore() ? in.list(WalTransaction.CODEC) : List.of())
          : new Part(
              0,
              position,
              in.list(WalTransaction.OLD_CODEC),
              in.list(WalTransaction.OLD_CODEC),
              false,
              List.of(),
              List.of(),
              List.of());
    }
  }

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final @Nullable List<String> only;

  /** The key of the last part that this has stored. */
  private String confirmed = "";

  public WalCommits(OffLoop loop, Vault vault, String folder) {
    this(loop, vault, folder, null);
  }

  private WalCommits(OffLoop loop, Vault vault, String folder, @Nullable List<String> only) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.only = only;
  }

  /** A view that reads just the parts with these keys. */
  public WalCommits only(List<String> parts) {
    return new WalCommits(loop, vault, folder, parts.stream().sorted().toList());
  }

  /** Comes before the capture's first snapshot. Fails unless this user may read the WAL. */
  public void begin(Database database) {
    WalFiles.requireAccess(database);
    long position = database.currentLsn();
    List<WalTransaction> early =
        database.column(WRITING).stream()
            .map(
                xid ->
                    new WalTransaction(
                        Integer.parseUnsignedInt(xid), WalTransaction.Mark.EARLY.bit(), 0))
            .toList();
    save(new Part(0, position, List.of(), early, false, List.of(), List.of(), List.of()));
  }

  /** Takes the positions that gateways get as their first bounds, just after they were read. */
  public void noteSequences(Database database, Map<Long, Hazards.Position> positions) {
    var origin = Origin.of(database, positions);
    loop.put(vault, folder, SEQUENCES + nameAt(origin.position()), Origin.CODEC.encode(origin));
  }

  /** Where the parts that have been read leave each sequence. */
  public static final class SequenceTrail {
    private final Map<Integer, Move> latest = new HashMap<>();
  }

  /**
   * The transactions that have set a sequence back since then, with 0 for an unknown one. {@code
   * earlier} has had all earlier parts, and gets these.
   */
  public IntStream setBacks(SequenceTrail earlier) {
    List<Move> moves = parts().flatMap(part -> part.moves.stream()).toList();
    // Each try at a start adds one.
    return loop.call(() -> vault.keys(folder, SEQUENCES)).reversed().stream()
        .flatMap(key -> get(key).stream())
        .limit(1)
        .flatMap(
            origin ->
                SequenceMoves.setBacks(Origin.CODEC.decode(origin), moves, earlier.latest).stream())
        .mapToInt(Move::xid);
  }

  /** Those of the commits that changed the catalog. Some may come twice. */
  public Stream<CommitTime> times() {
    return parts().flatMap(part -> part.times.stream());
  }

  /** The transactions and subtransactions that wrote rows in vain. Some may come twice. */
  public Stream<WalTransaction> undone() {
    return parts().flatMap(part -> part.undone.stream());
  }

  /** The lives that have left a {@link ServingNotice}. */
  public List<String> serving() {
    return loop.call(() -> vault.keys(folder, SERVING)).stream()
        .map(key -> key.substring(SERVING.length()))
        .toList();
  }

  /** No later than when each shutdown or recovery ended, by under a second, in their order. */
  public LongStream restarts() {
    return loop.call(() -> vault.keys(folder, RESTARTS)).stream()
        .mapToLong(key -> Long.parseLong(key.substring(key.lastIndexOf('/') + 1)));
  }

  /** Brings the trail up to the present, or fails with the reason why it cannot. */
  public void catchUp(Database database) {
    long goal = database.currentLsn();
    WalFiles.requireAccess(database);
    Part part = newest();
    database.flushLog();
    try {
      reach(database, part, goal);
    } catch (Failure recycled) {
      // A gateway may have read the missing file already, and saves that within a round.
      loop.call(() -> Futures.sleep(loop.env(), ROUND.plusSeconds(1)));
      reach(database, newest(), goal);
    }
  }

  private void reach(Database database, Part from, long goal) {
    for (Part part = from; part.position < goal; ) {
      Part next = follow(database, part, () -> goal, _ -> {});
      if (next.position == part.position) {
        throw Failure.failed("the server does not write out its log");
      }
      save(next);
      part = next;
    }
  }

  /** Some may come twice. */
  public Summary forEach(Consumer<WalTransaction> commit) {
    long reached = 0;
    long end = 0;
    boolean madeUnlogged = false;
    for (Iterator<Part> parts = parts().iterator(); parts.hasNext(); ) {
      Part part = parts.next();
      part.commits.forEach(commit);
      reached = part.from <= reached ? part.position : reached;
      end = part.position;
      madeUnlogged |= part.madeUnlogged;
    }
    return new Summary(end > 0 && reached == end, madeUnlogged);
  }

  /**
   * Stores its parts as one, with only the wanted transactions, unless they have a hole.
   *
   * @param from where the first begins
   * @param key takes the position where they end, and the number of transactions
   */
  public void join(
      long from,
      Predicate<WalTransaction> wantedCommit,
      Predicate<WalTransaction> wantedUndone,
      BiFunction<Long, Integer, String> key) {
    var commits = new ArrayList<WalTransaction>();
    var undone = new ArrayList<WalTransaction>();
    long reached = from;
    long end = -1;
    boolean madeUnlogged = false;
    for (Iterator<Part> parts = parts().iterator(); parts.hasNext(); ) {
      Part part = parts.next();
      part.commits.stream().filter(wantedCommit).forEach(commits::add);
      part.undone.stream().filter(wantedUndone).forEach(undone::add);
      reached = part.from <= reached ? part.position : reached;
      end = part.position;
      madeUnlogged |= part.madeUnlogged;
    }
    if (reached == end) {
      var all = new Part(from, end, List.of(), commits, madeUnlogged, List.of(), List.of(), undone);
      put(key.apply(end, commits.size() + undone.size()), Part.CODEC.encode(all));
    }
  }

  /** Follows the WAL for a round or to the goal, and returns the key of the part that this adds. */
  String extend(Database database, LongSupplier goal, Consumer<Suspect> suspects) {
    return save(follow(database, newest(), goal, suspects));
  }

  /** In the order of their positions. */
  public List<String> keys() {
    return only != null ? only : loop.call(() -> vault.keys(folder, PARTS));
  }

  private Stream<Part> parts() {
    return keys().stream()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, key -> get(key).map(Part.CODEC::decode)))
        .flatMap(Optional::stream);
  }

  private Part follow(Database database, Part from, LongSupplier goal, Consumer<Suspect> suspects) {
    var commits = new ArrayList<WalTransaction>();
    var times = new ArrayList<CommitTime>();
    var decoder = new WalDecoder(database, from.open, commits::add);
    var wal = new WalFiles(database, from.position);
    long deadline = System.nanoTime() + ROUND.toNanos();
    wal.look();
    while (wal.position() < goal.getAsLong()
        && commits.size() + decoder.undone.size() < MAX_COMMITS) {
      ByteBuffer record = wal.next();
      if (record != null) {
        int known = commits.size();
        decoder.take(record, wal.position());
        if (commits.size() > known) {
          WalTransaction commit = commits.getLast();
          commit.suspect(decoder.endedMicros).ifPresent(suspects);
          commits.addAll(decoder.detailsOf(commit));
          if (commit.changesCatalog()) {
            times.add(new CommitTime(commit.xid(), decoder.endedMicros));
          }
        }
      } else if (System.nanoTime() - deadline > 0) {
        break;
      } else {
        loop.call(() -> Futures.sleep(loop.env(), POLL));
        wal.look();
      }
    }
    decoder.restarts.forEach(
        (at, micros) ->
            loop.put(vault, folder, RESTARTS + "%016x/%d".formatted(at, micros), new byte[0]));
    decoder.serving.forEach(life -> loop.put(vault, folder, SERVING + life, new byte[0]));
    return new Part(
        from.position,
        wal.position(),
        decoder.open(),
        commits,
        decoder.madeUnlogged,
        decoder.sequences.all(),
        times,
        decoder.undone);
  }

  /**
   * A listed part may be on one recorder only, so it is stored again before another rests on it.
   */
  private Part newest() {
    for (String key : keys().reversed()) {
      byte[] part = get(key).orElse(null);
      if (part != null) {
        if (!key.equals(confirmed)) {
          put(key, part);
        }
        return Part.CODEC.decode(part);
      }
    }
    throw Failure.failed("the capture's start did not note the log's position");
  }

  private Optional<byte[]> get(String key) {
    return loop.call(() -> vault.get(folder, key));
  }

  private void put(String key, byte[] part) {
    loop.put(vault, folder, key, part);
    confirmed = key;
  }

  private String save(Part part) {
    String key = PARTS + nameAt(part.position);
    put(key, Part.CODEC.encode(part));
    return key;
  }

  /** Where the part with this key ends. */
  public static long positionOf(String key) {
    return Long.parseLong(key, PARTS.length(), key.indexOf('.'), 16);
  }

  private String nameAt(long position) {
    return "%016x.%016x.%s".formatted(position, loop.env().wallMicros(), UUID.randomUUID());
  }
}
