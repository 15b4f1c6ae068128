package reprise.postgres.raw;

import java.util.List;
import java.util.Map;
import reprise.model.Codec;

/**
 * A session as its first recorded statement found it.
 *
 * @param user empty for the user of production's URL, whom the test URL's user stands in for
 * @param startup the settings of its start-up packet
 * @param settings those that it had changed since
 * @param prepared its PREPARE statements
 * @param hidden true if it held what cannot be copied: a temporary table, a cursor or a lock
 */
public record SessionState(
    String user,
    Map<String, String> startup,
    Map<String, String> settings,
    List<String> prepared,
    boolean hidden) {
  public static final Codec<SessionState> CODEC = Codec.json(SessionState.class);

  public SessionState as(String other) {
    return new SessionState(other, startup, settings, prepared, hidden);
  }
}
