package reprise.postgres.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;
import reprise.capture.SealedStream;
import reprise.capture.StreamWriter;
import reprise.gateway.Incarnation;
import reprise.postgres.base.End;
import reprise.postgres.proxy.Control;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * Accounts for every gateway that could serve in a capture.
 *
 * @param streams one for each gateway that the start had record
 */
record Roster(OffLoop loop, Vault vault, Gateways gateways, String folder, List<String> streams) {
  private static final String UNSEALED =
      " never sealed its stream: it was stopped, restarted or cut off";

  /**
   * @param gateways the stream that each gateway answered with when it was told to stop
   * @param late those that may have served in a life that did not record. Null before version 5.
   */
  record Answers(Map<String, String> gateways, @Nullable Set<String> late) {}

  /** {@code lost}: a capture that is lost anyway is not worth a second wait. */
  Answers stop(boolean lost) {
    Map<String, String> answers = gateways.stop(folder, lost ? Set.of() : unsealed());
    Set<String> late = outsiders(answers);
    // Their word, if it was due, is on the recorders by the time that they say so.
    late.removeAll(gateways.haveLeftWord(late));
    late.addAll(lateOnRecord());
    return new Answers(answers, late);
  }

  /** {@code gap} takes the causes of gaps that span the capture, and {@code own} the streams'. */
  List<RawBlocks> sealedStreams(Answers answers, Consumer<String> gap, Consumer<Gap> own) {
    var whole = new ArrayList<RawBlocks>();
    var late = new TreeSet<>(answers.late == null ? outsiders(answers.gateways) : answers.late);
    String raw = Control.rawFolder(folder);
    for (String stream : streams) {
      Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
      if (sealed.isEmpty()) {
        late.remove(Incarnation.gatewayOf(stream));
        gap.accept(Incarnation.gatewayOf(stream) + UNSEALED);
      } else {
        sealed.get().gaps().forEach(own);
        whole.add(new RawBlocks(loop, vault, raw, sealed.get().blocks()));
      }
    }
    late.forEach(name -> gap.accept(lateness(name)));
    return whole;
  }

  /** Gives those that a stop is sure to find, as {@link #sealedStreams} does. */
  void gapsSoFar(Consumer<String> gap, Consumer<Gap> own) {
    Set<String> lost = gateways.notRecording();
    lost.retainAll(unsealed());
    Set<String> late = lateOnRecord();
    if (!loop.call(() -> vault.keys(folder, End.KEY)).isEmpty()) {
      return;
    }
    late.removeAll(lost);
    lost.forEach(name -> gap.accept(name + UNSEALED));
    late.forEach(name -> gap.accept(lateness(name)));
    for (String stream : streams) {
      loop.call(() -> SealedStream.gapsSoFar(vault, Control.rawFolder(folder), stream))
          .forEach(own);
    }
  }

  private String lateness(String gateway) {
    return gateway
        + (isOn(gateway) ? " was started again after it was drained" : " joined during the capture")
        + ", and did not record";
  }

  /** The gateways that are not on the roster, or answer in another life. */
  private Set<String> outsiders(Map<String, String> answers) {
    var names = new TreeSet<>(gateways.names());
    names.removeIf(
        name -> answers.containsKey(name) ? streams.contains(answers.get(name)) : isOn(name));
    return names;
  }

  private boolean isOn(String gateway) {
    return streams.stream().map(Incarnation::gatewayOf).anyMatch(gateway::equals);
  }

  private Set<String> lateOnRecord() {
    var names = new TreeSet<String>();
    loop.call(() -> new Lives(vault).late(folder, streams))
        .forEach(life -> names.add(Incarnation.gatewayOf(life)));
    return names;
  }

  private Set<String> unsealed() {
    var names = new TreeSet<String>();
    for (String stream : streams) {
      if (!loop.call(() -> StreamWriter.isSealed(vault, Control.rawFolder(folder), stream))) {
        names.add(Incarnation.gatewayOf(stream));
      }
    }
    return names;
  }
}
