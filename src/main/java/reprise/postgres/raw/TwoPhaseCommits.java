package reprise.postgres.raw;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Pairs each PREPARE TRANSACTION with the command that ended its transaction, which any session of
 * any gateway may have sent. Several threads may ask it at once.
 */
public final class TwoPhaseCommits {
  /**
   * @param number tells it from the capture's others
   * @param xid 0 if the transaction had not written
   * @param adjacent whether its own session ended it with its next statement
   */
  public record Pair(long number, long xid, long preparedAt, boolean commits, boolean adjacent) {
    /** For a first phase whose second the capture lacks. A replay rolls it back at once. */
    public static Pair orphan(Exchange first) {
      return new Pair(-1 - first.session, first.xid, first.end, false, true);
    }

    public boolean isOrphan() {
      return number < 0;
    }
  }

  private record Command(long session, long number) {}

  private record Phase(
      Command command,
      long id,
      long start,
      long end,
      long xid,
      boolean prepares,
      boolean commits) {}

  private static final Pattern PREPARE = Pattern.compile("(?i)prepare");

  private final Map<Command, Pair> pairs = new ConcurrentHashMap<>();

  /** By their IDs. */
  private final Map<Long, Phase> unpaired = new HashMap<>();

  /** Those that began too late to be paired yet. */
  private final List<Phase> later = new ArrayList<>();

  private long paired;

  /** Whether a statement may be either phase. */
  public static boolean mayBeIn(String text) {
    if (!PREPARE.matcher(text).find()) {
      return false;
    }
    Tokens sql = Tokens.of(text);
    return sql.is(0, "prepare", "transaction") || sql.is(1, "prepared");
  }

  /**
   * Takes further records. A gateway may read a PREPARE's answer after another has read that of its
   * second phase.
   *
   * @param horizon all that began before this have now been given
   * @param outcomes tells which of some transactions have committed, as far as that is known
   */
  public void addAll(
      Stream<Exchange> records, long horizon, Function<Set<Long>, Map<Long, Boolean>> outcomes) {
    records
        .filter(it -> it.is(Exchange.Flag.ROLLS_BACK) && !it.outcome.failed())
        .flatMap(TwoPhaseCommits::phase)
        .forEachOrdered(later::add);
    var found = new HashMap<Command, Pair>();
    later.stream()
        .filter(it -> it.start < horizon)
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
    later.removeIf(it -> it.start < horizon);
    if (!found.isEmpty()) {
      // Its own second phase may have bypassed the gateways, and another have taken its ID since.
      Map<Long, Boolean> committed =
          outcomes.apply(found.values().stream().map(Pair::xid).collect(toSet()));
      found.values().removeIf(it -> committed.getOrDefault(it.xid, it.commits) != it.commits);
    }
    pairs.putAll(found);
  }

  /** Gives up on those that had ended by a snapshot from before the horizon. */
  public void dropEnded(Snapshot snapshot) {
    unpaired
        .values()
        .removeIf(
            it -> it.prepares ? it.xid != 0 && snapshot.sees(it.xid) : it.end < snapshot.clock());
  }

  /** Whether the record is a first phase whose second may be still to come. */
  public boolean awaitsEnd(Exchange record) {
    return record.is(Exchange.Flag.PREPARES)
        && !pairs.containsKey(new Command(record.session, record.number))
        && unpaired.values().stream()
            .anyMatch(it -> it.command.equals(new Command(record.session, record.number)));
  }

  /** Null unless both phases were recorded. Each may be asked for once. */
  public @Nullable Pair take(Exchange phase) {
    return pairs.remove(new Command(phase.session, phase.number));
  }

  private void pair(Phase first, Phase second, Map<Command, Pair> found) {
    boolean adjacent =
        second.command.equals(new Command(first.command.session, first.command.number + 1));
    long preparedAt = Math.min(first.end, Math.max(first.start, second.start));
    var pair = new Pair(paired++, first.xid, preparedAt, second.commits, adjacent);
    found.put(first.command, pair);
    found.put(second.command, pair);
  }

  private static Stream<Phase> phase(Exchange record) {
    Tokens sql = Tokens.of(record.statement.text());
    boolean prepares = record.is(Exchange.Flag.PREPARES);
    if (!prepares && !sql.is(1, "prepared")) {
      return Stream.empty();
    }
    byte[] id = idIn(sql).getBytes(UTF_8);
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

  private static String idIn(Tokens sql) {
    if (!sql.is(2, Token.Kind.PREFIXED)) {
      return sql.string(2);
    }
    String escape = sql.is(3, "uescape") ? sql.string(4) : "\\";
    return Pattern.compile(
            "%1$s(?:%1$s|\\+(\\p{XDigit}{6})|(\\p{XDigit}{4}))".formatted(Pattern.quote(escape)))
        .matcher(Tokens.of(sql.get(2).text().substring("U&".length())).string(0))
        .replaceAll(
            it -> {
              String digits = it.group(1) == null ? it.group(2) : it.group(1);
              return Matcher.quoteReplacement(
                  digits == null ? escape : Character.toString(Integer.parseInt(digits, 16)));
            });
  }
}
