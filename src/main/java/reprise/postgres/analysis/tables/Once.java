package reprise.postgres.analysis.tables;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Work that the first thread to ask does, while the others wait. */
final class Once {
  private final BooleanSupplier work;
  private volatile @Nullable Boolean succeeded;

  Once(BooleanSupplier work) {
    this.work = work;
  }

  boolean succeeded() {
    Boolean known = succeeded;
    return known != null ? known : run();
  }

  private synchronized boolean run() {
    Boolean known = succeeded;
    if (known == null) {
      known = work.getAsBoolean();
      succeeded = known;
    }
    return known;
  }
}
