package reprise.postgres.changes.logical;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.WorkQueue;
import reprise.postgres.raw.Snapshot;
import reprise.vault.Vault;

/**
 * A capture's whole row changes, in the order of the server's log. That is not the order in which
 * snapshots see commits, so they are cut by transaction and never by position.
 */
public final class RowLog {
  public static final String SEAL = "postgres/rows/seal";
  private static final int READS_AT_ONCE = 8;
  private static final int SAMPLED_PARTS = 64;
  private static final int CHECKS_AT_ONCE = 1024;

  /** {@code lost} is empty if the parts hold every commit of the window, or else says why not. */
  public record Seal(int parts, RowKeys keys, String lost, List<Bookmark.Takeover> takeovers) {
    static final Codec<Seal> CODEC = Codec.json(Seal.class);

    /** Captures before version 9 had one reader. */
    public Seal {
      takeovers = Objects.requireNonNullElse(takeovers, List.of());
    }

    String keyOfPart(int number) {
      return Bookmark.keyOfPart(takeovers, number);
    }

    public List<String> keysOfParts() {
      return IntStream.range(0, parts).mapToObj(this::keyOfPart).toList();
    }

    /** In a capture that has copies of its parts. */
    public void saveAs(OffLoop loop, Vault vault, String folder) {
      loop.put(vault, folder, SEAL, CODEC.encode(this));
    }

    static Seal lost(String why) {
      return new Seal(0, RowKeys.NONE, why, List.of());
    }
  }

  /** Takes a change, and the ID of its transaction. */
  public interface Visitor {
    void visit(long xid, RowChange change);
  }

  /**
   * The changes between two snapshots, of the transactions that a run has.
   *
   * @param has several threads ask it at once
   */
  public record Window(RowLog log, Snapshot first, Snapshot last, LongPredicate has) {
    public RowKeys keys() {
      return log.keys;
    }

    /** Visits those of some tables or partitions, and each TRUNCATE that may reach one. */
    public void forEach(Set<String> tables, Visitor visitor) {
      forEach(0, log.parts, tables, visitor);
    }

    void forEach(int fromPart, int toPart, Set<String> tables, Visitor visitor) {
      if (!tables.isEmpty()) {
        log.visit(this, fromPart, toPart, it -> tables.contains(it) || it.contains(", "), visitor);
      }
    }
  }

  private record Authored(long xid, RowChange change) {}

  public final RowKeys keys;

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  public final Seal seal;
  private final int parts;

  public RowLog(OffLoop loop, Vault vault, String folder, Seal seal) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.seal = seal;
    keys = seal.keys;
    parts = seal.parts;
  }

  /** Empty if the capture has none, or not all. */
  public static Optional<RowLog> open(OffLoop loop, Vault vault, String folder) {
    return seal(loop, vault, folder)
        .filter(seal -> seal.lost.isEmpty())
        .map(seal -> new RowLog(loop, vault, folder, seal));
  }

  /** Empty unless the capture began to record them, and does without. */
  public static Optional<String> whyLost(OffLoop loop, Vault vault, String folder) {
    return seal(loop, vault, folder).map(Seal::lost).filter(why -> !why.isEmpty());
  }

  private static Optional<Seal> seal(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(folder, SEAL)).map(Seal.CODEC::decode);
  }

  /** Gives the seal back if each part has two good copies. {@code earlier} had them when made. */
  static Seal verify(OffLoop loop, Vault vault, String folder, Seal seal, @Nullable Seal earlier) {
    Set<String> verified = earlier == null ? Set.of() : Set.copyOf(earlier.keysOfParts());
    return loop.call(() -> vault.stillToVerify(folder, seal.keysOfParts(), verified)).stream()
        .gather(Gatherers.windowFixed(CHECKS_AT_ONCE))
        .flatMap(keys -> loop.call(() -> vault.verify(folder, keys)).stream())
        .filter(copies -> copies.good() < 2)
        .findFirst()
        .map(copies -> Seal.lost("no good copy is left of " + copies.key()))
        .orElse(seal);
  }

  /** Visits the changes that lead from the state under one snapshot to that under a later one. */
  public void between(Snapshot from, Snapshot to, Visitor visitor) {
    visit(new Window(this, from, to, _ -> true), 0, parts, _ -> true, visitor);
  }

  /** Several threads read parts and parse them. The visitor runs on the caller's. */
  private void visit(Window window, int from, int to, Predicate<String> tables, Visitor visitor) {
    PartIndex index = PartIndex.shared(this, window.first);
    IntStream.range(from, to)
        .filter(part -> index.mayHave(part, window.has))
        .boxed()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, part -> within(window, blob(part), tables)))
        .forEachOrdered(changes -> changes.forEach(it -> visitor.visit(it.xid, it.change)));
  }

  private static List<Authored> within(Window window, byte[] blob, Predicate<String> tables) {
    Snapshot first = window.first;
    LongPredicate wanted = xid -> window.last.sees(xid) && !first.sees(xid) && window.has.test(xid);
    var changes = new ArrayList<Authored>();
    var parser = new ChangeParser();
    if (Part.xids(new ByteReader(blob)).intStream().mapToLong(first::widen).anyMatch(wanted)) {
      Part.forEachChange(
          blob,
          (low, position, line) -> {
            if (wanted.test(first.widen(low)) && tables.test(parser.tableOf(line))) {
              changes.add(new Authored(first.widen(low), parser.parse(position, line)));
            }
          });
    }
    return changes;
  }

  /**
   * The changes of some transactions in the log's order, as {@code digest} gives each part's on any
   * thread. It reads no part twice, and ends at their last commit. It fails if one is missing.
   *
   * @param first sees none of them
   */
  public <T> Iterator<T> select(
      Snapshot first, Xids wanted, int partsAtOnce, Function<List<RowChange>, T> digest) {
    PartIndex index = PartIndex.shared(this, first);
    record Read<T>(int part, IntList xids, int commits, T digested) {}
    Iterator<Read<T>> reads =
        IntStream.range(0, parts)
            .filter(part -> index.mayHave(part, wanted))
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    partsAtOnce,
                    part -> {
                      byte[] blob = blob(part);
                      var changes = new ArrayList<RowChange>();
                      int commits =
                          Part.select(blob, low -> wanted.test(first.widen(low)), changes);
                      return new Read<>(
                          part, Part.xids(new ByteReader(blob)), commits, digest.apply(changes));
                    }))
            .iterator();
    return new Iterator<>() {
      private long left = wanted.count();

      @Override
      public boolean hasNext() {
        return left > 0;
      }

      @Override
      public T next() {
        if (!reads.hasNext()) {
          throw Failure.refused("the capture's row changes lack %d of its commits".formatted(left));
        }
        Read<T> read = reads.next();
        index.offer(read.part, read.xids);
        left -= read.commits;
        return read.digested;
      }
    };
  }

  /** The IDs of all its transactions, in the order of their commits. */
  public LongList commits(Snapshot first) {
    var commits = new LongArrayList();
    blobs()
        .forEachOrdered(
            blob -> {
              for (int low : Part.xids(new ByteReader(blob)).toIntArray()) {
                if (commits.isEmpty() || commits.topLong() != first.widen(low)) {
                  commits.add(first.widen(low));
                }
              }
            });
    return commits;
  }

  /** All commits that end in the parts from one number up to another, in their order. */
  public List<LoggedCommit> commitsIn(int from, int to, Snapshot first) {
    return IntStream.range(from, to)
        .boxed()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, part -> Part.commits(blob(part), first)))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Visits the changes that a snapshot does not see, from one part on, as {@code digest} gives each
   * part's on any thread. Stops at one in an unknown form, and then returns false.
   *
   * @param wanted takes a table and a part's number
   */
  public <T> boolean scan(
      Snapshot first,
      int from,
      BiPredicate<String, Integer> wanted,
      BiFunction<List<RowChange>, Integer, T> digest,
      Consumer<T> visitor) {
    return IntStream.range(from, parts)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                WorkQueue.ofThisMachine(),
                part ->
                    changes(blob(part), first, table -> wanted.test(table, part))
                        .map(it -> digest.apply(it, part))))
        .allMatch(
            changes -> {
              changes.ifPresent(visitor);
              return changes.isPresent();
            });
  }

  /** The tables in an even sample of the parts, as far as that lies from one on. */
  public Set<String> oftenChanged(int from) {
    return IntStream.range(from, parts)
        .filter(part -> part % Math.ceilDiv(parts, SAMPLED_PARTS) == 0)
        .boxed()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, part -> Part.tables(blob(part))))
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  /** About how large the changes are as text, if every part is full. */
  public long mostBytes() {
    return (long) parts * Part.FULL_BYTES;
  }

  private static Optional<List<RowChange>> changes(
      byte[] blob, Snapshot first, Predicate<String> tables) {
    var changes = new ArrayList<RowChange>();
    var parser = new ChangeParser();
    try {
      Part.forEachChange(
          blob,
          (xid, position, line) -> {
            if (!first.sees(first.widen(xid)) && tables.test(parser.tableOf(line))) {
              changes.add(parser.parse(position, line));
            }
          });
    } catch (Failure unknownForm) {
      return Optional.empty();
    }
    return Optional.of(changes);
  }

  String keyOf(int part) {
    return seal.keyOfPart(part);
  }

  int parts() {
    return parts;
  }

  String folder() {
    return folder;
  }

  Stream<byte[]> blobs() {
    return blobs(0, parts);
  }

  Stream<byte[]> blobs(int from, int to) {
    return blobs(IntStream.range(from, to));
  }

  private Stream<byte[]> blobs(IntStream numbers) {
    return numbers.boxed().gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::blob));
  }

  byte[] blob(int part) {
    return loop.require(vault, folder, seal.keyOfPart(part));
  }
}
