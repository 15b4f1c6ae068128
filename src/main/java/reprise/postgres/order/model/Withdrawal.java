package reprise.postgres.order.model;

import java.io.Serial;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says that an order cannot go on from its earlier segments, so the whole capture must be ordered
 * anew. Whether that happens depends only on the manifests.
 */
public final class Withdrawal extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  public Withdrawal(String why) {
    super(why);
  }

  /** The one that another thread threw, if that caused this error. */
  public static Optional<Withdrawal> behind(Throwable error) {
    return Stream.iterate(error, it -> it != null, Throwable::getCause)
        .filter(Withdrawal.class::isInstance)
        .map(Withdrawal.class::cast)
        .findFirst();
  }
}
