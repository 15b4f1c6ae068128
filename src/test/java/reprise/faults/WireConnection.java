package reprise.faults;

import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.pgwire.WireClient;
import reprise.runtime.Env;

/** A connection on an {@link Env}'s network, which may be simulated. */
public record WireConnection(WireClient client) implements SqlConnection {
  public static Dialer dialer(Env env, String password) {
    return gateway ->
        WireClient.connect(env, gateway.data(), password)
            .thenApply(
                client -> {
                  if (client.greeting().status() != 'I') {
                    client.wire.close();
                    throw Failure.unreachable("no login: " + client.greeting().error());
                  }
                  return new WireConnection(client);
                });
  }

  @Override
  public CompletableFuture<Reply> query(String sql) {
    return client.query(sql).thenApply(WireConnection::reply);
  }

  @Override
  public CompletableFuture<Reply> prepared(String shape, Object... arguments) {
    return client.pipeline(WireClient.extended(shape, arguments)).thenApply(WireConnection::reply);
  }

  @Override
  public boolean isClosed() {
    return client.isClosed();
  }

  @Override
  public void close() {
    client.wire.close();
  }

  private static Reply reply(WireClient.Reply reply) {
    return reply.status() == ' ' ? null : new Reply(reply.sqlState(), reply.rows());
  }
}
