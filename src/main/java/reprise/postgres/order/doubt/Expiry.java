package reprise.postgres.order.doubt;

import java.util.List;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;

/** A doubt that ends once all transactions that are open now have ended. */
public sealed interface Expiry {
  /** Cells are known again, if only transactions with lower numbers than that tainted them. */
  record OfTaints(List<Cells> cells, long before) implements Expiry {}

  record OfTransactionLocks(CapturedTransaction transaction) implements Expiry {}

  record OfSessionLocks(CapturedSession client) implements Expiry {}
}
