package reprise.postgres.gateway.probe;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one capture's sessions have shown of a pooler between the gateway and the server. A start
 * can try only the URL's user, and a pooler may have another mode for each. A gateway's workers
 * share it.
 */
public final class Pooler {
  private final Map<Long, Long> lastSessionByProcess = new ConcurrentHashMap<>();
  private final Set<String> usersWithBlocks = ConcurrentHashMap.newKeySet();

  /**
   * Notes a session's server process, and returns whether that is still its own.
   *
   * @param earlier that of its previous transaction, or 0
   */
  public boolean keepsProcess(long session, long earlier, long process) {
    Long last = lastSessionByProcess.put(process, session);
    return earlier == 0 || (earlier == process && last != null && last == session);
  }

  public void sawBlockOf(String user) {
    usersWithBlocks.add(user);
  }

  /** In statement mode, a transaction block ends its session. The URL's user has no name here. */
  public boolean allowsBlocksOf(String user) {
    return user.isEmpty() || usersWithBlocks.contains(user);
  }
}
