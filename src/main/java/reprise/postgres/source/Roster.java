package reprise.postgres.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.capture.SealedStream;
import reprise.capture.StreamWriter;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.Incarnation;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.End;
import reprise.postgres.proxy.Control;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * Accounts for every gateway that could serve in a capture.
 *
 * @param streams one for each gateway that the start had record, and for each life that has joined
 */
record Roster(OffLoop loop, Vault vault, Gateways gateways, String folder, List<String> streams) {
  private static final String UNSEALED =
      " never sealed its stream: it was stopped, restarted or cut off";

  /**
   * @param gateways the stream that each gateway answered with when it was told to stop
   * @param late those that may have served in a life that did not record. Null before version 5.
   * @param streams those that count. A life that joins later serves only after the window. Null
   *     before version 8.
   */
  record Answers(
      Map<String, String> gateways, @Nullable Set<String> late, @Nullable List<String> streams) {}

  static Roster of(
      OffLoop loop, Vault vault, Gateways gateways, String folder, Beginning beginning) {
    return new Roster(
        loop,
        vault,
        gateways,
        folder,
        loop.call(() -> new Lives(vault).streams(folder, beginning.roster())));
  }

  /** {@code lost}: a capture that is lost anyway is not worth a second wait. */
  Answers stop(boolean lost) {
    Map<String, String> answers = gateways.stop(folder, lost ? Set.of() : unsealed());
    Set<String> late = outsiders(answers);
    // Their word, if it was due, is on the recorders by the time that they say so.
    late.removeAll(gateways.haveLeftWord(late));
    late.addAll(lateOnRecord());
    return new Answers(answers, late, streams);
  }

  /** The window is the capture's, and ends at {@code end} microseconds since 1970. */
  List<RawBlocks> sealedStreams(Answers answers, Opening opening, long end, Consumer<Gap> gaps) {
    var whole = new ArrayList<RawBlocks>();
    var late = new TreeSet<>(answers.late == null ? outsiders(answers.gateways) : answers.late);
    String raw = Control.rawFolder(folder);
    for (String stream : answers.streams == null ? streams : answers.streams) {
      Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
      if (sealed.isEmpty()) {
        late.remove(Incarnation.gatewayOf(stream));
        loop.call(() -> SealedStream.gapsSoFar(vault, raw, stream)).forEach(gaps);
        gaps.accept(unconfirmed(stream, opening, end));
      } else {
        sealed.get().gaps().forEach(gaps);
        whole.add(new RawBlocks(loop, vault, raw, sealed.get().blocks()));
      }
    }
    late.forEach(name -> gaps.accept(Gap.since(opening, end, Cause.LATE_GATEWAY, lateness(name))));
    return whole;
  }

  /** Gives those that a stop is sure to find, as {@link #sealedStreams} does. */
  void gapsSoFar(Opening opening, long end, Consumer<Gap> gaps) {
    Set<String> idle = gateways.notRecording();
    List<String> lost =
        streams.stream()
            .filter(it -> idle.contains(Incarnation.gatewayOf(it)) || hasSuccessor(it))
            .filter(it -> !isSealed(it))
            .toList();
    Set<String> late = lateOnRecord();
    if (!loop.call(() -> vault.keys(folder, End.KEY)).isEmpty()) {
      return;
    }
    lost.forEach(it -> late.remove(Incarnation.gatewayOf(it)));
    lost.forEach(it -> gaps.accept(unconfirmed(it, opening, end)));
    late.forEach(name -> gaps.accept(Gap.since(opening, end, Cause.LATE_GATEWAY, lateness(name))));
    for (String stream : streams) {
      loop.call(() -> SealedStream.gapsSoFar(vault, Control.rawFolder(folder), stream))
          .forEach(gaps);
    }
  }

  private Gap unconfirmed(String stream, Opening opening, long end) {
    Gap whole = Gap.since(opening, end, Cause.UNSEALED, Incarnation.gatewayOf(stream) + UNSEALED);
    return loop.call(
        () -> SealedStream.unconfirmed(vault, Control.rawFolder(folder), stream, whole));
  }

  /** Counts the raw streams, until a stop begins to write the capture's own from them. */
  Manifest countInto(Manifest capture) {
    Manifest counted = capture;
    for (String stream : capture.requests() == 0 ? streams : List.<String>of()) {
      Manifest before = counted;
      counted =
          loop.call(() -> SealedStream.countInto(before, vault, Control.rawFolder(folder), stream));
    }
    return counted;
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

  private boolean hasSuccessor(String stream) {
    return streams.stream()
        .skip(streams.indexOf(stream) + 1L)
        .map(Incarnation::gatewayOf)
        .anyMatch(Incarnation.gatewayOf(stream)::equals);
  }

  private boolean isSealed(String stream) {
    return loop.call(() -> StreamWriter.isSealed(vault, Control.rawFolder(folder), stream));
  }

  private Set<String> unsealed() {
    var names = new TreeSet<String>();
    for (String stream : streams) {
      if (!isSealed(stream)) {
        names.add(Incarnation.gatewayOf(stream));
      }
    }
    return names;
  }
}
