package reprise.postgres.gateway.statement;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;

/**
 * Tells from a plain query's earlier runs whether the next may go unpinned, in one round trip, or
 * even with no probe. A wrong choice costs only that round trip, or a replay's tries. See
 * journal/reads-in-one-round-trip.md.
 */
public final class ReadHistory {
  /** Between the probes around a brief query. */
  private static final long BRIEF_MICROS = 1_000;

  /** A run that takes the server longer is no sign that the query is brief. */
  private static final long SLOW_MICROS = 10_000;

  /** So many runs are pinned behind one that a replay may have to try in several places. */
  private static final int PINS_AFTER_A_RISK = 256;

  private static final int MAX_PINS = 4096;
  private static final int RUNS_BEFORE_ANALYSIS = 3;

  /** One passive run in so many has both probes, which show if it has become slow, or writes. */
  private static final int RUNS_A_CHECK = 64;

  private static final Set<String> WITH_EFFECTS =
      Tokens.words("nextval setval currval lastval set_config loread lowrite query_to_xml");

  /** Identifies the query's text. */
  public final long hash;

  public final ChangeRate changes = new ChangeRate();

  private final String text;

  /** Whether it is among the {@link NarrowReads}. */
  private final boolean seemsNarrow;

  /** Whether it calls a routine of the database that is not volatile. */
  private final boolean callsRoutines;

  private ReadAnalyst.@Nullable Finding finding;

  /** That of the finding, as of its last run. */
  private ReadAnalyst.Kind kind = ReadAnalyst.Kind.UNKNOWN;

  private long runs;
  private long usualNanos;
  private int pinsDue;
  private int pinsIfSlow = 1;

  private ReadHistory(String text, boolean seemsNarrow, boolean callsRoutines) {
    this.text = text;
    this.seemsNarrow = seemsNarrow;
    this.callsRoutines = callsRoutines;
    hash = Hashes.of(text);
    pinsDue = seemsNarrow ? 1 : PINS_AFTER_A_RISK;
  }

  /** Null for a query that calls code which may have effects, since no replay can try that. */
  static @Nullable ReadHistory of(String text, Tokens query, Hints hints, boolean rowChanges) {
    List<String> calls =
        IntStream.range(0, query.size())
            .filter(i -> query.is(i + 1, "("))
            .mapToObj(query::name)
            .toList();
    return calls.stream().anyMatch(it -> mayHaveEffects(it, hints))
        ? null
        : new ReadHistory(
            text,
            NarrowReads.include(query, hints, rowChanges),
            calls.stream().anyMatch(hints.atomic()::contains));
  }

  public boolean mayHaveEffects() {
    return callsRoutines && kind == ReadAnalyst.Kind.UNKNOWN;
  }

  public boolean needsAPin() {
    return pinsDue > 0 || mayHaveEffects();
  }

  public boolean mayBePassive() {
    return finding != null && finding.kind() == ReadAnalyst.Kind.PASSIVE && !needsAPin();
  }

  public boolean isDueForProbes() {
    return runs % RUNS_A_CHECK == 0;
  }

  /** How long its client waits for it. */
  public long usualNanos() {
    return usualNanos;
  }

  /**
   * Takes any run that succeeded.
   *
   * @param analyst null while the gateway has too little to do for an analysis to pay
   */
  public void ran(long micros, @Nullable ReadAnalyst analyst) {
    usualNanos += (1000 * micros - usualNanos) / Math.min(++runs, 8);
    if (finding == null && analyst != null && runs >= RUNS_BEFORE_ANALYSIS) {
      finding = analyst.ask(text);
    }
    if (finding != null && finding.kind() != kind) {
      kind = finding.kind();
      pinsDue = !isNarrow() ? PINS_AFTER_A_RISK : seemsNarrow ? pinsDue : Math.min(pinsDue, 1);
    }
  }

  private boolean isNarrow() {
    return seemsNarrow || kind != ReadAnalyst.Kind.UNKNOWN;
  }

  /**
   * @param micros the server's, without the round trips
   * @param missed whether any transaction ended while it ran
   */
  public void ranPinned(long micros, boolean missed) {
    if (missed && !isNarrow()) {
      pinsDue = PINS_AFTER_A_RISK;
    } else if (pinsDue > 0 && micros < SLOW_MICROS) {
      pinsDue--;
    }
  }

  /**
   * One slow run may have lost its core. Each further one in a row doubles the pins.
   *
   * @param micros the time between its probes
   * @param missed whether any transaction ended meanwhile
   */
  public void ranUnpinned(long micros, boolean missed) {
    if (missed && !isNarrow()) {
      pinsDue = PINS_AFTER_A_RISK;
    } else if (micros <= BRIEF_MICROS) {
      pinsIfSlow = 1;
    } else if (missed) {
      pinsDue = pinsIfSlow;
      pinsIfSlow = Math.min(2 * pinsIfSlow, MAX_PINS);
    }
  }

  /** After a run that is hard to place: no probe follows an error, and a try ignores notices. */
  public void ranOddly() {
    pinsDue = PINS_AFTER_A_RISK;
  }

  private static boolean mayHaveEffects(String function, Hints hints) {
    return function.startsWith("pg_")
        || function.startsWith("lo_")
        || WITH_EFFECTS.contains(function)
        || hints.changing().contains(function);
  }
}
