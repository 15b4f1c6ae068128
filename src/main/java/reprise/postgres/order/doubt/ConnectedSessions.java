package reprise.postgres.order.doubt;

import java.util.IdentityHashMap;
import java.util.Objects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;

/** The {@link SessionDoubts} of each session that is connected at this point of the order. */
public final class ConnectedSessions {
  private final IdentityHashMap<CapturedSession, SessionDoubts> all = new IdentityHashMap<>();

  public void connect(CapturedSession client) {
    SessionDoubts earlier = all.put(client, new SessionDoubts(client.state));
    assert earlier == null : "a session connects once";
  }

  public void disconnect(CapturedSession client) {
    all.remove(client);
  }

  public SessionDoubts of(Action action) {
    return Objects.requireNonNull(all.get(action.transaction.client));
  }

  /** A prepared transaction may outlast its session, and then leaves nothing in it. */
  SessionDoubts of(CapturedTransaction transaction) {
    SessionDoubts session = all.get(transaction.client);
    assert session != null || transaction.prepares != null : "only a connected session runs";
    return session != null ? session : new SessionDoubts(transaction.client.state);
  }
}
