package reprise.postgres.order.stamp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.raw.TwoPhaseCommits;

/**
 * Makes the steps of two-phase commit. A prepared transaction takes one of the server's slots for
 * them, which are objects too. So a replay never needs more of those than production did.
 */
public final class TwoPhaseSteps {
  public static final Statement PREPARE = Statement.plain("PREPARE TRANSACTION");
  private static final Statement COMMIT = Statement.plain("COMMIT PREPARED");
  private static final Statement ROLLBACK = Statement.plain("ROLLBACK PREPARED");

  private record Held(CapturedTransaction transaction, int slot) {}

  private final Map<TwoPhaseCommits.Pair, Held> prepared = new LinkedHashMap<>();
  private final ArrayDeque<Integer> free = new ArrayDeque<>();

  /** Turns the step that would have ended a transaction into its first phase. */
  PendingStep prepare(
      PendingStep ending, CapturedTransaction transaction, TwoPhaseCommits.Pair pair) {
    int slot = free.isEmpty() ? prepared.size() : free.removeFirst();
    prepared.put(pair, new Held(transaction, slot));
    // The capture has one request for both steps of an orphan.
    ending.kind = pair.isOrphan() ? Request.Kind.AUXILIARY : Request.Kind.WRITE;
    ending.closes = !pair.adjacent();
    return phase(ending, PREPARE, slot).touch(transaction.stamping.checked);
  }

  /** Null if it was prepared ahead of the capture, and is no part of it. */
  @Nullable CapturedTransaction resolvedBy(CapturedTransaction second) {
    Held held = second.resolves == null ? null : prepared.get(second.resolves);
    return held == null ? null : held.transaction;
  }

  PendingStep resolve(CapturedTransaction second) {
    TwoPhaseCommits.Pair pair = Objects.requireNonNull(second.resolves);
    Held held = Objects.requireNonNull(prepared.remove(pair));
    free.addLast(held.slot);
    second.stamping.firstPlace = held.transaction.stamping.firstPlace;
    second.stamping.resolved = true;
    var step =
        new PendingStep(
            second.client,
            pair.adjacent() ? held.transaction : second,
            second.closing,
            new Directions(Directions.Action.TWO_PHASE));
    step.kind = pair.commits() ? Request.Kind.COMMIT : Request.Kind.ROLLBACK;
    step.closes = true;
    step.outcome = Objects.requireNonNull(second.end).outcome;
    return phase(step, pair.commits() ? COMMIT : ROLLBACK, held.slot);
  }

  /** The most that have been prepared at once. */
  public int slots() {
    return prepared.size() + free.size();
  }

  /** Whether it has left its session, and has not ended. */
  boolean isPrepared(CapturedTransaction transaction) {
    return transaction.prepares != null && prepared.containsKey(transaction.prepares);
  }

  private static PendingStep phase(PendingStep step, Statement command, int slot) {
    step.directions.action = Directions.Action.TWO_PHASE;
    step.statement = command;
    step.arguments = List.of(Integer.toString(slot).getBytes(US_ASCII));
    return step.touch(List.of(Touch.row(Touch.Mode.WRITE, "#prepared", slot)));
  }
}
