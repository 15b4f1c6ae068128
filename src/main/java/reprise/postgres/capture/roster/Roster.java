package reprise.postgres.capture.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.capture.SealedStream;
import reprise.capture.StreamWriter;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.Incarnation;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.End;
import reprise.vault.Vault;

/**
 * Accounts for every gateway that could serve in a capture.
 *
 * @param streams one for each gateway that the start had record, and for each life that has joined
 */
public record Roster(
    OffLoop loop, Vault vault, Gateways gateways, String folder, List<String> streams) {
  private static final String UNSEALED =
      " never sealed its stream: it was stopped, restarted or cut off";

  /**
   * @param gateways the stream that each gateway answered with when it was told to stop
   * @param late those that may have served in a life that did not record. Null before version 5.
   * @param streams those that count. A life that joins later serves only after the window. Null
   *     before version 8.
   * @param absences those of each gateway whose last stream was lost. Null before version 9.
   */
  public record Answers(
      Map<String, String> gateways,
      @Nullable Set<String> late,
      @Nullable List<String> streams,
      @Nullable Map<String, List<Absences.Span>> absences) {}

  public static Roster of(
      OffLoop loop, Vault vault, Gateways gateways, String folder, Beginning beginning) {
    return new Roster(loop, vault, gateways, folder, streamsOf(loop, vault, folder, beginning));
  }

  /** A life that is not among them yet has served no recorded request. */
  public static List<String> streamsOf(
      OffLoop loop, Vault vault, String folder, Beginning beginning) {
    return loop.call(() -> new GatewayIncarnations(vault).streams(folder, beginning.roster()));
  }

  /**
   * @param lost a capture that is lost anyway is not worth a second wait
   * @param someServed whether a life that nothing names may have served without word
   */
  public Answers stop(boolean lost, BooleanSupplier someServed) {
    var absences = new TreeMap<String, List<Absences.Span>>();
    streams.stream()
        .filter(it -> !hasSuccessor(it) && goneBy(it).isPresent() && !isSealed(it))
        .map(Incarnation::gatewayOf)
        .forEach(name -> absences.put(name, gateways.absencesOf(name)));
    Map<String, String> answers = gateways.stop(folder, lost ? Set.of() : unsealed());
    Set<String> late = outsiders(answers);
    // Their word, if it was due, is on the recorders by the time that they say so.
    late.removeAll(gateways.haveLeftWord(late));
    late.addAll(lateOnRecord());
    List<String> drained =
        streams.stream()
            .filter(it -> !answers.containsKey(Incarnation.gatewayOf(it)) && !hasSuccessor(it))
            .filter(this::isSealed)
            .map(Incarnation::gatewayOf)
            .toList();
    if (!drained.isEmpty() && someServed.getAsBoolean()) {
      late.addAll(drained);
    }
    return new Answers(answers, late, streams, absences);
  }

  /** The window is the capture's, and ends at {@code end} microseconds since 1970. */
  public List<RawBlocks> sealedStreams(
      Answers answers, Opening opening, long end, Consumer<Gap> gaps) {
    var whole = new ArrayList<RawBlocks>();
    var late = new TreeSet<>(answers.late == null ? outsiders(answers.gateways) : answers.late);
    String raw = GatewayControl.rawFolder(folder);
    for (String stream : answers.streams == null ? streams : answers.streams) {
      Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
      if (sealed.isEmpty()) {
        if (goneBy(stream).isEmpty()) {
          // Its gap lasts to the end, and so covers the gateway's later lives.
          late.remove(Incarnation.gatewayOf(stream));
        }
        loop.call(() -> SealedStream.gapsSoFar(vault, raw, stream)).forEach(gaps);
        lostWith(stream, answers, unconfirmed(stream, opening, end), end).forEach(gaps);
      } else {
        sealed.get().gaps().forEach(gaps);
        whole.add(new RawBlocks(loop, vault, raw, sealed.get().blocks()));
      }
    }
    late.forEach(name -> gaps.accept(Gap.since(opening, end, Cause.LATE_GATEWAY, lateness(name))));
    return whole;
  }

  /** Gives those that a stop is sure to find, as {@link #sealedStreams} does. */
  public void gapsSoFar(Opening opening, long end, Consumer<Gap> gaps) {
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
    lost.stream()
        .filter(it -> goneBy(it).isEmpty())
        .forEach(it -> late.remove(Incarnation.gatewayOf(it)));
    lost.forEach(it -> gaps.accept(unconfirmed(it, opening, end)));
    late.forEach(name -> gaps.accept(Gap.since(opening, end, Cause.LATE_GATEWAY, lateness(name))));
    for (String stream : streams) {
      loop.call(() -> SealedStream.gapsSoFar(vault, GatewayControl.rawFolder(folder), stream))
          .forEach(gaps);
    }
  }

  /**
   * A later life may have served without reaching the recorders. One that joins or answers would
   * have said so. Otherwise the gateway's time is a gap, except while others saw it absent.
   */
  private List<Gap> lostWith(String stream, Answers answers, Gap unconfirmed, long end) {
    String gateway = Incarnation.gatewayOf(stream);
    long gone = unconfirmed.toMicros();
    if (gone >= end || hasSuccessor(stream) || answers.gateways.containsKey(gateway)) {
      return List.of(unconfirmed);
    }
    return Absences.cutOutOf(
        unconfirmed.between(unconfirmed.fromMicros(), end),
        gone,
        answers.absences == null ? List.of() : answers.absences.getOrDefault(gateway, List.of()));
  }

  /** A record waits in its worker until it is whole, so the gap begins at the stream's horizon. */
  private Gap unconfirmed(String stream, Opening opening, long end) {
    String raw = GatewayControl.rawFolder(folder);
    Gap whole = Gap.since(opening, end, Cause.UNSEALED, Incarnation.gatewayOf(stream) + UNSEALED);
    long noted = loop.call(() -> SealedStream.unconfirmed(vault, raw, stream, whole)).fromMicros();
    long from =
        new RawBlocks(
                loop, vault, raw, loop.call(() -> SealedStream.storedBlocks(vault, raw, stream)))
            .horizonBefore(noted)
            .orElse(opening.wallMicros());
    long gone = goneBy(stream).orElse(end);
    return whole.between(from, gone < from ? end : Math.min(end, gone));
  }

  private OptionalLong goneBy(String stream) {
    return loop.call(() -> new GatewayIncarnations(vault).goneBy(folder, stream));
  }

  /** Counts the raw streams, until a stop begins to write the capture's own from them. */
  public Manifest countInto(Manifest capture) {
    Manifest counted = capture;
    for (String stream : capture.requests() == 0 ? streams : List.<String>of()) {
      Manifest before = counted;
      counted =
          loop.call(
              () ->
                  SealedStream.countInto(before, vault, GatewayControl.rawFolder(folder), stream));
    }
    return counted;
  }

  private String lateness(String gateway) {
    return gateway
        + (isOn(gateway)
            ? " was started again after it was drained or killed"
            : " joined during the capture")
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
    loop.call(() -> new GatewayIncarnations(vault).late(folder, streams))
        .forEach(life -> names.add(Incarnation.gatewayOf(life)));
    new WalCommits(loop, vault, GatewayControl.rawFolder(folder))
        .serving().stream()
            .filter(this::isUnaccounted)
            .forEach(life -> names.add(Incarnation.gatewayOf(life)));
    return names;
  }

  /** One that has joined dates its own gap, and so does one whose predecessor left no seal. */
  private boolean isUnaccounted(String life) {
    return streams.stream()
        .filter(it -> Incarnation.gatewayOf(it).equals(Incarnation.gatewayOf(life)))
        .noneMatch(it -> it.startsWith(life) || !(hasSuccessor(it) || isSealed(it)));
  }

  private boolean hasSuccessor(String stream) {
    return streams.stream()
        .skip(streams.indexOf(stream) + 1L)
        .map(Incarnation::gatewayOf)
        .anyMatch(Incarnation.gatewayOf(stream)::equals);
  }

  private boolean isSealed(String stream) {
    return loop.call(() -> StreamWriter.isSealed(vault, GatewayControl.rawFolder(folder), stream));
  }

  private Set<String> unsealed() {
    var names = new TreeSet<String>();
    for (String stream : streams) {
      if (!isSealed(stream) && goneBy(stream).isEmpty()) {
        names.add(Incarnation.gatewayOf(stream));
      }
    }
    return names;
  }
}
