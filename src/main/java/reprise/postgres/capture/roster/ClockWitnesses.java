package reprise.postgres.capture.roster;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reprise.capture.SealedStream;
import reprise.gateway.Incarnation;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.vault.Vault;

/**
 * Holds a stop's reading of the server's clock against what the gateways know. The window ends at
 * that reading, so a clock that was set back after their last probes would cut requests off.
 */
public final class ClockWitnesses {
  private static final int MAX_QUESTIONS = 3;

  private final Gateways gateways;
  private final String folder;
  private final TreeSet<String> unsealed = new TreeSet<>();
  private long reachedByDrained;

  /** Call it before the reading, which the records of a stream that is sealed by now precede. */
  public ClockWitnesses(
      OffLoop loop, Vault vault, Gateways gateways, String folder, List<String> roster) {
    this.gateways = gateways;
    this.folder = folder;
    String raw = GatewayControl.rawFolder(folder);
    for (String stream : roster) {
      Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
      if (sealed.isPresent()) {
        long reached = new RawBlocks(loop, vault, raw, sealed.get().blocks()).reached();
        reachedByDrained = Math.max(reachedByDrained, reached);
      } else if (loop.call(() -> new GatewayIncarnations(vault).goneBy(folder, stream)).isEmpty()) {
        unsealed.add(Incarnation.gatewayOf(stream));
      }
    }
  }

  /** Why a reading, asked for at that moment, cannot end the window. Null if it can. */
  public @Nullable String doubt(long reading, long askedNanos) {
    Map<String, Long> answers = gateways.earliest(folder, unsealed, askedNanos);
    // A question that waited for a paused gateway lets in jumps from after the reading.
    for (int asked = 1; asked < MAX_QUESTIONS && reading < earliest(answers); asked++) {
      answers = gateways.earliest(folder, unsealed, askedNanos);
    }
    if (reading < earliest(answers)) {
      return GatewayControl.SET_BACK;
    }
    var silent = new TreeSet<>(unsealed);
    silent.removeAll(answers.keySet());
    return silent.isEmpty() ? null : String.join(", ", silent) + " did not answer at the stop";
  }

  private long earliest(Map<String, Long> answers) {
    return answers.values().stream().reduce(reachedByDrained, Math::max);
  }
}
