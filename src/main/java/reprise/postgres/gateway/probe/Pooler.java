package reprise.postgres.gateway.probe;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one capture's sessions have shown of a pooler between the gateway and the server. A start
 * can try only the URL's {@link Pool}, and a pooler may have another mode for each. A gateway's
 * workers share it.
 */
public final class Pooler {
  public static final Loss SHARES =
      Loss.unrecordable(
          "a pooler shares its server connections between sessions: give Reprise the server's own"
              + " address");

  /** What a client asked for. Each is empty if it is the URL's. */
  public record Pool(String database, String user) {
    static final Pool OF_THE_URL = new Pool("", "");
  }

  /** A session was on a server process at both times, by the server's clock. */
  private record Tenure(long session, long first, long last) {}

  /** The latest of this gateway's sessions on each process. */
  private final Map<Long, Tenure> tenures = new HashMap<>();

  /** When other gateways' sessions were last on each, and what those have yet to hear. */
  private final Map<Long, Long> visits = new HashMap<>();

  private final Map<Long, Long> news = new HashMap<>();
  private final Set<Pool> withBlocks = ConcurrentHashMap.newKeySet();
  private final Set<String> recordedNames = ConcurrentHashMap.newKeySet();
  private OptionalLong sharedSince = OptionalLong.empty();

  /**
   * Notes a session's server process, and returns whether that is still its own.
   *
   * @param earlier that of its previous transaction, or 0
   */
  public synchronized boolean keepsProcess(long session, long earlier, long process, long clock) {
    boolean keeps =
        earlier == 0 || (earlier == process && !passedOnBefore(clock, session, process));
    Tenure last = tenures.get(process);
    if (last == null || last.last <= clock) {
      long first = last != null && last.session == session ? last.first : clock;
      tenures.put(process, new Tenure(session, first, clock));
      news.put(process, clock);
    }
    return keeps;
  }

  /** Whether another has been on a process since that session. In session mode, it has ended. */
  public synchronized boolean hasPassedOn(long session, long process) {
    return passedOnBefore(Long.MAX_VALUE, session, process);
  }

  /** A session's last answer may be read only after its successor's first. */
  private boolean passedOnBefore(long clock, long session, long process) {
    Tenure last = tenures.get(process);
    if (last == null || last.session != session) {
      return last != null && last.first < clock;
    }
    long visit = visits.getOrDefault(process, Long.MIN_VALUE);
    return last.first < visit && visit < clock;
  }

  public void sawSessionIn(Pool pool) {
    recordedNames.add(pool.database);
  }

  /**
   * Whether a recorded session has been on it, at any gateway. That explains nothing if one here
   * had this name too.
   */
  public synchronized boolean servesOthers(long process, String name) {
    return !recordedNames.contains(name)
        && (tenures.containsKey(process) || visits.containsKey(process));
  }

  public synchronized Map<Long, Long> takeNews() {
    Map<Long, Long> taken = Map.copyOf(news);
    news.clear();
    return taken;
  }

  /** Takes another gateway's news, which may come after the sessions here have gone on. */
  public synchronized void hear(Map<Long, Long> seen) {
    seen.forEach(
        (process, clock) -> {
          visits.merge(process, clock, Math::max);
          Tenure own = tenures.get(process);
          if (own != null && own.first < clock && clock < own.last) {
            sharedSince = OptionalLong.of(Math.min(clock, sharedSince.orElse(clock)));
          }
        });
  }

  /** When such news first showed a process with two sessions. */
  public synchronized OptionalLong sharedSince() {
    return sharedSince;
  }

  public void sawBlockIn(Pool pool) {
    withBlocks.add(pool);
  }

  /** In statement mode, a transaction block ends its session. */
  public boolean allowsBlocksIn(Pool pool) {
    return pool.equals(Pool.OF_THE_URL) || withBlocks.contains(pool);
  }
}
