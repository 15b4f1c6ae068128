package reprise.postgres.state.stored;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable value that is read on first use. Threads that race each read it: a pool replaces no
 * worker that waits for a lock.
 */
final class Lazy<T> {
  private final Supplier<T> reader;
  private volatile @Nullable T value;

  Lazy(Supplier<T> reader) {
    this.reader = reader;
  }

  T get() {
    T known = value;
    if (known == null) {
      known = reader.get();
      value = known;
    }
    return known;
  }
}
