package reprise.runtime;

import java.util.function.LongSupplier;

/** A node's figures. Suppliers are read from another thread, so they should only read a field. */
public interface Metrics {
  /** A figure that only grows. Its name gets the prefix {@code reprise_}. */
  void counter(String name, String help, LongSupplier value);

  void gauge(String name, String help, LongSupplier value);
}
