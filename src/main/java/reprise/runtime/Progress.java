package reprise.runtime;

/** Where long work says how far it is. Calls are cheap, and may come often. */
public interface Progress {
  Progress NONE = (_, _, _, _) -> {};

  /** {@code total} is 0 if unknown, and {@code detail} may be empty. */
  void update(String phase, long done, long total, String detail);
}
