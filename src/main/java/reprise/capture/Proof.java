package reprise.capture;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * Works out a capture's manifest from what the vault holds. Complete needs a seal from every
 * stream, two verified copies of every part, and as many commits as the database made. Anything
 * less is a gap.
 */
final class Proof {
  /** For how many polls a stream without a seal may add nothing before it is given up. */
  private static final int QUIET_POLLS = 25;

  private static final Duration SEAL_POLL = Duration.ofMillis(200);
  private static final int KEYS_PER_STEP = 1024;
  private static final int NAMED_LOSSES = 20;

  private final Env env;
  private final Vault vault;
  private final String folder;
  private final Opening opening;
  private final SortedMap<String, Seal> seals = new TreeMap<>();
  private final SortedMap<String, Note> unsealed = new TreeMap<>();

  Proof(Env env, Vault vault, String folder, Opening opening) {
    this.env = env;
    this.vault = vault;
    this.folder = folder;
    this.opening = opening;
  }

  /** What is confirmed so far of a capture that has no verdict. */
  CompletableFuture<Manifest> soFar() {
    return streams(List.of())
        .thenCompose(streams -> Futures.forEach(streams, 4, stream -> look(stream, 0, 0)))
        .thenApply(_ -> manifest(Manifest.State.RECORDING, null, List.of()));
  }

  CompletableFuture<Manifest> verdict(Closing closing, Progress progress) {
    progress.update("waiting for the gateways' seals", 0, 0, "");
    return streams(closing.streams())
        .thenCompose(
            streams ->
                Futures.all(streams.stream().map(stream -> look(stream, QUIET_POLLS, 0)).toList()))
        .thenCompose(_ -> Inventory.save(vault, folder))
        .thenCompose(_ -> published())
        .thenCompose(verified -> vault.stillToVerify(folder, parts(opening, seals), verified))
        .thenCompose(keys -> verify(vault, folder, keys, progress))
        .thenApply(
            copies -> {
              List<Gap> gaps = gaps(closing, copies);
              boolean complete = gaps.isEmpty() && notes().allMatch(note -> note.gaps().isEmpty());
              var streams = new TreeSet<>(seals.keySet());
              streams.addAll(unsealed.keySet());
              return manifest(
                  complete ? Manifest.State.COMPLETE : Manifest.State.GAP,
                  closing.withStreams(List.copyOf(streams)),
                  gaps);
            });
  }

  /** The keys of the blocks that were verified when their segments were published. */
  private CompletableFuture<Set<String>> published() {
    var segments = new Segments(env, vault, folder);
    return Refusals.orElse(segments.generation().thenCompose(it -> segments.list(it, 0)), List.of())
        .thenApply(
            all ->
                all.stream()
                    .flatMap(it -> it.blocks().stream())
                    .map(BlockInfo::key)
                    .collect(Collectors.toSet()));
  }

  /** The keys that a capture cannot do without, its manifest aside. */
  static List<String> parts(Opening opening, Map<String, Seal> seals) {
    var keys = new ArrayList<String>();
    IntStream.range(0, opening.baseParts()).forEach(part -> keys.add(Captures.baseKey(part)));
    seals.forEach(
        (stream, seal) -> {
          keys.add(CaptureLayout.SEALS + stream);
          seal.blocks().forEach(block -> keys.add(block.key()));
          seal.changes().stream()
              .filter(ChangeBlock::isKept)
              .forEach(block -> keys.add(block.key()));
        });
    return keys;
  }

  static CompletableFuture<List<Vault.Copies>> verify(
      Vault vault, String folder, List<String> keys, Progress progress) {
    var copies = new ArrayList<Vault.Copies>();
    return Futures.repeat(
            () -> {
              progress.update("verifying copies", copies.size(), keys.size(), "");
              int end = Math.min(keys.size(), copies.size() + KEYS_PER_STEP);
              return vault
                  .verify(folder, keys.subList(copies.size(), end))
                  .thenApply(copies::addAll);
            })
        .thenApply(_ -> copies);
  }

  /** A stream that wrote here counts even if the source does not name it, unless it is a draft. */
  private CompletableFuture<SortedSet<String>> streams(List<String> named) {
    var streams = new TreeSet<>(named);
    return Futures.forEach(
            List.of(CaptureLayout.BLOCKS, CaptureLayout.NOTES, CaptureLayout.SEALS),
            3,
            prefix ->
                vault
                    .keys(folder, prefix)
                    .thenAccept(
                        keys ->
                            keys.forEach(
                                key ->
                                    streams.add(
                                        prefix.equals(CaptureLayout.SEALS)
                                            ? key.substring(prefix.length())
                                            : CaptureLayout.streamOf(key)))))
        .thenApply(
            _ -> {
              streams.removeIf(name -> name.startsWith(DraftWriter.DRAFT) && !named.contains(name));
              return streams;
            });
  }

  /** Reads a stream's seal, or else its latest note. New blocks renew the wait for the seal. */
  private CompletableFuture<Done> look(String stream, int pollsLeft, int blocksBefore) {
    return readable(CaptureLayout.SEALS + stream)
        .thenCompose(
            seal -> {
              if (seal.isPresent()) {
                seals.put(stream, Seal.CODEC.decode(seal.get()));
                return Futures.done();
              }
              if (pollsLeft == 0) {
                return vault
                    .keys(folder, CaptureLayout.NOTES + stream + "/")
                    .thenCompose(notes -> latestNote(stream, notes));
              }
              return Futures.sleep(env, SEAL_POLL)
                  .thenCompose(_ -> vault.keys(folder, CaptureLayout.BLOCKS + stream + "/"))
                  .thenCompose(
                      blocks ->
                          look(
                              stream,
                              blocks.size() > blocksBefore ? QUIET_POLLS : pollsLeft - 1,
                              blocks.size()));
            });
  }

  private CompletableFuture<Done> latestNote(String stream, List<String> keys) {
    if (keys.isEmpty()) {
      unsealed.put(
          stream, new Note(0, 0, 0, 0, 0, CaptureLayout.instant(opening.wallMicros()), List.of()));
      return Futures.done();
    }
    return readable(keys.getLast())
        .thenCompose(
            note -> {
              note.ifPresent(bytes -> unsealed.put(stream, Note.CODEC.decode(bytes)));
              return note.isPresent()
                  ? Futures.done()
                  : latestNote(stream, keys.subList(0, keys.size() - 1));
            });
  }

  /** Empty too if every copy is damaged. */
  private CompletableFuture<Optional<byte[]>> readable(String key) {
    return Refusals.orElse(vault.get(folder, key), Optional.empty());
  }

  private List<Gap> gaps(Closing closing, List<Vault.Copies> copies) {
    Instant start = CaptureLayout.instant(opening.wallMicros());
    Instant end = CaptureLayout.instant(closing.wallMicros());
    var gaps = new ArrayList<>(closing.gaps());
    unsealed.forEach(
        (stream, note) ->
            gaps.add(
                Gap.spanning(
                    List.of(note.until(), end),
                    Cause.UNSEALED,
                    stream
                        + ": the gateway never sealed its stream, so it may have served requests"
                        + " that are not recorded. It was stopped, restarted or cut off.")));
    copies.stream()
        .filter(part -> part.good() < 2)
        .limit(NAMED_LOSSES)
        .forEach(
            part ->
                gaps.add(
                    Gap.spanning(
                        List.of(start, end),
                        Cause.DATA_LOST,
                        "no good copy is left of " + part.key())));
    // Any other gap says better where commits went missing.
    long recorded = notes().mapToLong(Note::commits).sum();
    if (gaps.isEmpty()
        && notes().allMatch(note -> note.gaps().isEmpty())
        && closing.commits() != null
        && closing.commits() != recorded) {
      gaps.add(
          Gap.spanning(
              List.of(start, end),
              Cause.UNRECORDED_COMMIT,
              "a commit took effect without its gateway learning of it. Commits in the window: "
                  + closing.commits()
                  + ". Recorded: "
                  + recorded
                  + "."));
    }
    return gaps;
  }

  private Stream<Note> notes() {
    return Stream.concat(seals.values().stream().map(Seal::totals), unsealed.values().stream());
  }

  private Manifest manifest(Manifest.State state, @Nullable Closing closing, List<Gap> moreGaps) {
    var sessions = new LongOpenHashSet();
    seals.values().forEach(seal -> Arrays.stream(seal.sessions()).forEach(sessions::add));
    return new Manifest(
        CaptureLayout.nameOf(folder),
        folder,
        state,
        opening,
        closing,
        notes().mapToLong(Note::requests).sum(),
        sessions.size() + unsealed.values().stream().mapToLong(Note::sessions).sum(),
        notes().mapToLong(Note::bytes).sum(),
        notes().mapToLong(Note::rowBytes).sum(),
        Stream.concat(notes().flatMap(note -> note.gaps().stream()), moreGaps.stream())
            .sorted(Comparator.comparing(Gap::from))
            .toList());
  }
}
