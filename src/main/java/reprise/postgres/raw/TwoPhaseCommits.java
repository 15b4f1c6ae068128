package reprise.postgres.raw;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.sql.text.Tokens;

/**
 * Pairs each PREPARE TRANSACTION with the command that ended its transaction, which any session of
 * any gateway may have sent. It reads the streams only once it is asked. Several threads may use it
 * at once.
 */
public final class TwoPhaseCommits {
  /**
   * @param number tells it from the capture's others
   * @param xid 0 if the transaction had not written
   * @param adjacent whether its own session ended it with its next statement
   */
  public record Pair(long number, long xid, long preparedAt, boolean commits, boolean adjacent) {}

  private record Command(long session, long number) {}

  private record Phase(
      Command command,
      long id,
      long start,
      long end,
      long xid,
      boolean prepares,
      boolean commits) {}

  private final Supplier<Stream<Exchange>> records;
  private @Nullable Map<Command, Pair> pairs;

  public TwoPhaseCommits(Supplier<Stream<Exchange>> records) {
    this.records = records;
  }

  /** Null unless both phases were recorded. */
  public synchronized @Nullable Pair of(Exchange phase) {
    if (pairs == null) {
      pairs = read();
    }
    return pairs.get(new Command(phase.session, phase.number));
  }

  /** A gateway may read a PREPARE's answer after another has read that of its second phase. */
  private Map<Command, Pair> read() {
    var found = new HashMap<Command, Pair>();
    var unpaired = new HashMap<Long, Phase>();
    records
        .get()
        .filter(it -> it.is(Exchange.Flag.ROLLS_BACK) && !it.outcome.failed())
        .flatMap(TwoPhaseCommits::phase)
        .sorted(Comparator.comparingLong(it -> it.prepares ? it.end : it.start))
        .forEachOrdered(
            next -> {
              Phase other = unpaired.remove(next.id);
              if (other == null
                  || other.prepares == next.prepares
                  || (next.prepares && next.start > other.end)) {
                unpaired.put(next.id, next);
              } else {
                pair(next.prepares ? next : other, next.prepares ? other : next, found);
              }
            });
    return found;
  }

  private static void pair(Phase first, Phase second, Map<Command, Pair> found) {
    boolean adjacent =
        second.command.equals(new Command(first.command.session, first.command.number + 1));
    long preparedAt = Math.min(first.end, Math.max(first.start, second.start));
    var pair = new Pair(found.size(), first.xid, preparedAt, second.commits, adjacent);
    found.put(first.command, pair);
    found.put(second.command, pair);
  }

  private static Stream<Phase> phase(Exchange record) {
    Tokens sql = Tokens.of(record.statement.text());
    boolean prepares = record.is(Exchange.Flag.PREPARES);
    if (!prepares && !sql.is(1, "prepared")) {
      return Stream.empty();
    }
    byte[] id = sql.string(2).getBytes(UTF_8);
    return Stream.of(
        new Phase(
            new Command(record.session, record.number),
            Hashes.of(id, 0, id.length),
            record.start,
            record.end,
            record.xid,
            prepares,
            sql.is(0, "commit")));
  }
}
