package reprise.store.sql.expr;

import java.time.ZoneId;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.store.sql.Inputs;

/** What expressions read during one execution of a statement. */
public final class EvaluationFrame {
  private static final @Nullable Object[] NO_ROW = {};

  public final Inputs inputs;
  public final Supplier<ZoneId> zone;
  final @Nullable Object[] parameters;

  /** Constants, aggregates and reserved sequence values. */
  final @Nullable Object[] slots;

  public @Nullable Object[] row = NO_ROW;

  /** The row that an INSERT proposed, for ON CONFLICT DO UPDATE. */
  public @Nullable Object[] excluded = NO_ROW;

  EvaluationFrame(Inputs inputs, @Nullable Object[] parameters, int slots) {
    this.inputs = inputs;
    this.zone = inputs::zone;
    this.parameters = parameters;
    this.slots = new Object[slots];
  }
}
