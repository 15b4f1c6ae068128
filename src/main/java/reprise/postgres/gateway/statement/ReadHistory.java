package reprise.postgres.gateway.statement;

import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;

/**
 * Tells from a plain query's earlier runs whether the next may go unpinned, in one round trip. A
 * wrong choice costs only that round trip, or a replay's tries. See
 * journal/reads-in-one-round-trip.md.
 */
public final class ReadHistory {
  /** Between the probes around a brief query. */
  private static final long BRIEF_MICROS = 1_000;

  /** A pinned run that takes longer, with its round trips, is no sign that the query is brief. */
  private static final long SLOW_MICROS = 10_000;

  /** So many runs are pinned behind one that a replay may have to try in several places. */
  private static final int PINS_AFTER_A_RISK = 256;

  private static final int MAX_PINS = 4096;
  private static final Set<String> WITH_EFFECTS =
      Tokens.words("nextval setval currval lastval set_config loread lowrite query_to_xml");

  /** Identifies the query's text. */
  public final long hash;

  /** Whether it is among the {@link NarrowReads}. */
  private final boolean narrow;

  private int pinsDue;
  private int pinsIfSlow = 1;

  private ReadHistory(long hash, boolean narrow) {
    this.hash = hash;
    this.narrow = narrow;
    pinsDue = narrow ? 1 : PINS_AFTER_A_RISK;
  }

  /** Null for a query that calls code which may have effects, since no replay can try that. */
  static @Nullable ReadHistory of(String text, Tokens query, Hints hints, boolean rowChanges) {
    boolean callsCode =
        IntStream.range(0, query.size())
            .anyMatch(i -> query.is(i + 1, "(") && mayHaveEffects(query.name(i), hints));
    return callsCode
        ? null
        : new ReadHistory(Hashes.of(text), NarrowReads.include(query, hints, rowChanges));
  }

  public boolean needsAPin() {
    return pinsDue > 0;
  }

  /** {@code missed} is true if any transaction ended while it ran. */
  public void ranPinned(long micros, boolean missed) {
    if (missed && !narrow) {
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
    if (missed && !narrow) {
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
        || hints.atomic().contains(function)
        || hints.changing().contains(function);
  }
}
