package reprise.postgres.objects;

/**
 * How advisory locks got their keys. The test database has another name, so a key that is made from
 * the name may equal another key in production and not in a replay.
 */
public final class AdvisoryKeys {
  private boolean fromName;
  private boolean others;

  /** Whether a call's result tells if its key is held. */
  private boolean asks;

  void add(String function, boolean isFromName) {
    fromName |= isFromName;
    others |= !isFromName;
    asks |= function.startsWith("pg_try") || function.contains("unlock");
  }

  /**
   * Adds the next statement's keys, and tells if its outcome may depend on the name. A lock that
   * only waits shows nothing, since the graph keeps the order that it kept.
   */
  public boolean follow(Effects effects, boolean failed) {
    AdvisoryKeys next = effects.advisoryKeys;
    fromName |= next.fromName;
    others |= next.others;
    return fromName && others && (next.asks || (failed && effects.takesAdvisoryLocks()));
  }
}
