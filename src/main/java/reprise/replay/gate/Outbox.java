package reprise.replay.gate;

import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;

/** Sends what one loop turn wrote as one message. */
final class Outbox {
  private final Env env;
  private final RpcClient client;
  private final Method<Peers.Notices, Done> method;
  private final String attempt;
  private final ByteWriter unsent = new ByteWriter();

  Outbox(Env env, RpcClient client, Method<Peers.Notices, Done> method, String attempt) {
    this.env = env;
    this.client = client;
    this.method = method;
    this.attempt = attempt;
  }

  ByteWriter out() {
    if (unsent.size() == 0) {
      env.execute(
          () -> {
            client.tell(method, new Peers.Notices(attempt, env.wallMicros(), unsent.toArray()));
            unsent.truncate(0);
          });
    }
    return unsent;
  }
}
