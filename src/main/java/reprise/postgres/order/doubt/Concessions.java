package reprise.postgres.order.doubt;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import reprise.capture.Uncertainty;
import reprise.model.SerializableSupplier;
import reprise.postgres.order.model.Withdrawal;

/**
 * What an order gives up to go on, where a new one from the capture's start would be exact. It does
 * so only once it is final, and otherwise throws a {@link Withdrawal}. Any thread may call it.
 */
public final class Concessions {
  private final SerializableSupplier<Boolean> askIfFinal;
  private boolean isFinal;

  /** By cause, the first place. */
  private final Map<String, Long> doubts = new TreeMap<>();

  /** {@code askIfFinal} tells whether the raw streams may have been freed. */
  public Concessions(SerializableSupplier<Boolean> askIfFinal) {
    this.askIfFinal = askIfFinal;
  }

  /** For a cause whose requests get doubts of their own. */
  public synchronized void make(String why) {
    isFinal = isFinal || askIfFinal.get();
    if (!isFinal) {
      throw new Withdrawal(why);
    }
  }

  /** For one that may leave requests out of their order, from this place on. */
  public synchronized void doubtFrom(long place, String why) {
    make(why);
    doubts.merge(why, place, Math::min);
  }

  public synchronized List<Uncertainty> doubts(LongUnaryOperator idOfPlace) {
    return doubts.entrySet().stream()
        .map(
            it ->
                Uncertainty.since(
                    idOfPlace.applyAsLong(it.getValue()),
                    Uncertainty.Cause.UNSURE_ORDER,
                    it.getKey() + ", when the raw streams could no longer be ordered anew",
                    Uncertainty.EVERY_TABLE))
        .toList();
  }
}
