package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;

/**
 * Finds passwords that production has gained during a capture. Earlier results may show them, and
 * only a pass that knows them leaves those out. No manifest may hold one.
 */
public final class NewSecrets {
  private static final Duration ANSWER = Duration.ofSeconds(5);

  private NewSecrets() {}

  /** Empty if a gateway of the start vouches for them all, or else the cause in words. */
  public static Optional<String> among(
      Set<String> passwords, CaptureStart start, Supplier<List<RpcClient>> gateways) {
    if (passwords.isEmpty()) {
      return Optional.empty();
    }
    var secrets = new GatewayControl.Secrets(start.folder, passwords);
    List<String> streams =
        start.loop.call(
            () ->
                Futures.all(
                    gateways.get().stream()
                        .map(
                            it ->
                                it.call(GatewayControl.CENSORS, secrets, ANSWER)
                                    .exceptionally(_ -> ""))
                        .toList()));
    return Collections.disjoint(streams, start.beginning().roster())
        ? Optional.of("production may have gained a password for another server")
        : Optional.empty();
  }
}
