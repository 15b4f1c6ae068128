package reprise.postgres.replay.verdict;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Manifest;
import reprise.model.Request;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.SessionState;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.stored.CaptureStart;
import reprise.report.Client;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** Reads a session's user and application from its state at its first recorded statement. */
public record SessionClients(Env env, Vault vault) implements Client.Reader {
  private static final String APPLICATION = "application_name";

  @Override
  public CompletableFuture<List<Client>> read(Manifest capture, List<Request> connects) {
    if (!capture.opening().backend().equals(Beginning.BACKEND)) {
      return CompletableFuture.completedFuture(connects.stream().map(_ -> Client.UNKNOWN).toList());
    }
    return env.offload(
        () -> {
          var start = new CaptureStart(new OffLoop(env), vault, capture);
          return connects.stream()
              .map(it -> clientOf(it, () -> start.moment().catalog().user()))
              .toList();
        });
  }

  private static Client clientOf(Request connect, Supplier<String> userOfUrl) {
    SessionState state =
        SessionState.CODEC.decode(requireNonNull(connect.call().arguments().getFirst()));
    return new Client(
        state.user().isEmpty() ? userOfUrl.get() : state.user(),
        state.settings().getOrDefault(APPLICATION, state.askedFor().get(APPLICATION)));
  }
}
