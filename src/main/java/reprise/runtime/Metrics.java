package reprise.runtime;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** A node's figures. Suppliers are read from another thread, so they should only read a field. */
public interface Metrics {
  /** A figure that only grows. Its name gets the prefix {@code reprise_}. */
  void counter(String name, String help, LongSupplier value);

  /** A counter for rare events. Every call with one name gives the same. */
  LongAdder events(String name, String help);

  void gauge(String name, String help, LongSupplier value);
}
