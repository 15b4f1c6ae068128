package reprise.postgres.wal;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.raw.Suspect;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * The transactions that committed on production's server since a capture's start, in parts in the
 * vault. Each part carries on from an earlier one, so anyone may add the next, and two who do so at
 * once only repeat each other.
 */
public final class Trail {
  /** How long one part is followed for. */
  static final Duration ROUND = Duration.ofSeconds(5);

  private static final String PARTS = "trail/";
  private static final Duration POLL = Duration.ofMillis(100);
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

  /**
   * @param from where it begins, or 0 for the first
   * @param open the transactions that had written and not ended at {@code position}
   */
  private record Part(
      long from, long position, List<Writer> open, List<Writer> commits, boolean madeUnlogged) {
    static final Codec<Part> CODEC = new Codec<>(Part::write, Part::read);

    private void write(ByteWriter out) {
      out.varint(0).varint(from).varint(position);
      out.list(open, Writer.CODEC).list(commits, Writer.CODEC).bool(madeUnlogged);
    }

    /** Before format 5, a part began with its position, which is never 0. */
    private static Part read(ByteReader in) {
      long position = in.varint();
      return position == 0
          ? new Part(
              in.varint(), in.varint(), in.list(Writer.CODEC), in.list(Writer.CODEC), in.bool())
          : new Part(0, position, in.list(Writer.OLD_CODEC), in.list(Writer.OLD_CODEC), false);
    }
  }

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;

  /** The key of the last part that this has stored. */
  private String confirmed = "";

  public Trail(OffLoop loop, Vault vault, String folder) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
  }

  /** Comes before the capture's first snapshot. Fails unless this user may read the log. */
  public void begin(Database database) {
    LogFiles.requireAccess(database);
    long position = database.logPosition();
    List<Writer> early =
        database.column(WRITING).stream()
            .map(xid -> new Writer(Integer.parseUnsignedInt(xid), Writer.Mark.EARLY.bit(), 0))
            .toList();
    save(new Part(0, position, List.of(), early, false));
  }

  /** Brings the trail up to the present, or fails with the reason why it cannot. */
  public void catchUp(Database database) {
    long goal = database.logPosition();
    LogFiles.requireAccess(database);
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
      Part next = follow(database, part, goal, _ -> {});
      if (next.position == part.position) {
        throw Failure.failed("the server does not write out its log");
      }
      save(next);
      part = next;
    }
  }

  /** Some may come twice. */
  public Summary forEach(Consumer<Writer> commit) {
    long reached = 0;
    long end = 0;
    boolean madeUnlogged = false;
    for (String key : keys()) {
      Part part = get(key).map(Part.CODEC::decode).orElse(null);
      if (part != null) {
        part.commits.forEach(commit);
        reached = part.from <= reached ? part.position : reached;
        end = part.position;
        madeUnlogged |= part.madeUnlogged;
      }
    }
    return new Summary(end > 0 && reached == end, madeUnlogged);
  }

  /** Follows the log for a round, and returns the key of the part that this adds. */
  String extend(Database database, Consumer<Suspect> suspects) {
    return save(follow(database, newest(), Long.MAX_VALUE, suspects));
  }

  /** In the order of their positions. */
  List<String> keys() {
    return loop.call(() -> vault.keys(folder, PARTS));
  }

  private Part follow(Database database, Part from, long goal, Consumer<Suspect> suspects) {
    var commits = new ArrayList<Writer>();
    var decoder = new Decoder(database, from.open, commits::add);
    var log = new LogFiles(database, from.position);
    long deadline = System.nanoTime() + ROUND.toNanos();
    log.look();
    while (log.position() < goal && commits.size() < MAX_COMMITS) {
      ByteBuffer record = log.next();
      if (record != null) {
        int known = commits.size();
        decoder.take(record);
        if (commits.size() > known) {
          commits.getLast().suspect(decoder.endedMicros).ifPresent(suspects);
        }
      } else if (System.nanoTime() - deadline > 0) {
        break;
      } else {
        loop.call(() -> Futures.sleep(loop.env(), POLL));
        log.look();
      }
    }
    return new Part(from.position, log.position(), decoder.open(), commits, decoder.madeUnlogged);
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
    String key =
        PARTS
            + "%016x.%016x.%s".formatted(part.position, loop.env().wallMicros(), UUID.randomUUID());
    put(key, Part.CODEC.encode(part));
    return key;
  }
}
