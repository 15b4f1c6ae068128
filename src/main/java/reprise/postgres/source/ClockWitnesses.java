package reprise.postgres.source;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reprise.capture.SealedStream;
import reprise.gateway.Incarnation;
import reprise.postgres.proxy.Control;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * What the gateways know of the server's clock just before a stop reads it. The window ends at that
 * reading, so a clock that was set back after their last probes would cut requests off.
 */
final class ClockWitnesses {
  private final Set<String> silent = new TreeSet<>();
  private long earliest;

  ClockWitnesses(OffLoop loop, Vault vault, Gateways gateways, String folder, List<String> roster) {
    String raw = Control.rawFolder(folder);
    var unsealed = new TreeSet<String>();
    for (String stream : roster) {
      if (!takeSealed(loop, vault, raw, stream)) {
        unsealed.add(Incarnation.gatewayOf(stream));
      }
    }
    Map<String, Long> answers = gateways.earliest(folder, unsealed);
    for (String stream : roster) {
      String name = Incarnation.gatewayOf(stream);
      long answer = answers.getOrDefault(name, 0L);
      earliest = Math.max(earliest, answer);
      // It may have been drained in the meantime.
      boolean unheard =
          answer == 0 && unsealed.contains(name) && !takeSealed(loop, vault, raw, stream);
      if (unheard && !answers.containsKey(name)) {
        silent.add(name);
      }
    }
  }

  /** Why a later reading cannot end the window, or null if it can. */
  @Nullable String doubt(long reading) {
    if (reading < earliest) {
      return Control.SET_BACK;
    }
    return silent.isEmpty() ? null : String.join(", ", silent) + " did not answer at the stop";
  }

  private boolean takeSealed(OffLoop loop, Vault vault, String raw, String stream) {
    Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
    sealed.ifPresent(
        it ->
            earliest = Math.max(earliest, new RawBlocks(loop, vault, raw, it.blocks()).reached()));
    return sealed.isPresent();
  }
}
