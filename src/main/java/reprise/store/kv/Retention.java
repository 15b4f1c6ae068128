package reprise.store.kv;

/**
 * Which row versions must be kept.
 *
 * @param horizon the oldest snapshot that may still be read
 * @param oneMore also keeps the version before, which a planted stale read returns
 */
public record Retention(long horizon, boolean oneMore) {
  static final Retention EVERYTHING = new Retention(0, false);
}
