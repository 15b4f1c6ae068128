package reprise.postgres.capture.production;

import reprise.model.Codec;
import reprise.model.Done;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Method;
import reprise.runtime.RpcServer;

/**
 * The database that a URL leads to. A gateway keeps the URL that it was started with, which need
 * not be a command's.
 *
 * @param server its {@link Database#serverIdentity}
 */
public record Target(String url, String server, String database) {
  public static final Method<Done, Target> ASK =
      Method.of("postgres.target", Codec.DONE, Codec.json(Target.class));

  public static void answer(Env env, ServerUrl url, RpcServer control) {
    control.on(
        ASK,
        _ ->
            env.offload(
                () -> {
                  try (var database = new Database(url)) {
                    return of(database);
                  }
                }));
  }

  public static Target of(Database database) {
    ServerUrl url = database.url();
    return new Target(url.toString(), database.serverIdentity(), url.database());
  }

  public boolean isSameAs(Target other) {
    return server.equals(other.server) && database.equals(other.database);
  }
}
