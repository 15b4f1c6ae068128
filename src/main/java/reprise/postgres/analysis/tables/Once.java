package reprise.postgres.analysis.tables;

import java.io.Serializable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Work that the first thread to ask does, while the others wait. A reload has it done again. */
final class Once {
  interface Work extends BooleanSupplier, Serializable {}

  private final Work work;
  private transient volatile @Nullable Boolean succeeded;

  Once(Work work) {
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
