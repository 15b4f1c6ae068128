package reprise.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/**
 * The part of a capture's order that is published while it records.
 *
 * <p>Segments must be a function of the stored capture, so that whoever publishes one again writes
 * the same bytes. The stop first publishes or withdraws all that a live orderer would have, and
 * only then completes the capture. Its seals list the published blocks and the rest. That rest is
 * the last segment, which nobody publishes. So a capture with nothing published is one segment.
 *
 * <p>If what is published cannot stand, its generation is withdrawn, and the next begins at request
 * 1. Its blocks need keys of their own.
 *
 * @param folder the capture's
 */
public record Segments(Env env, Vault vault, String folder) {
  private static final int READS_AT_ONCE = 64;
  private static final String PROPOSING = CaptureLayout.SEGMENTS + "proposing";
  private static final byte[] NONE = {};

  /** Its blocks and its back end's facts must be durable, and so must the segment before it. */
  public CompletableFuture<Done> publish(PublishedSegment segment) {
    return vault.put(
        folder,
        key(segment.generation(), segment.number()),
        PublishedSegment.CODEC.encode(segment));
  }

  /**
   * For publishers that choose their seams, and so may race with each other and with the stop. Each
   * calls this first, and then checks that production still records.
   */
  public CompletableFuture<Done> beginProposing() {
    return vault.put(folder, PROPOSING, NONE);
  }

  /** Publishes it, unless another has that place. Empty once a stop has {@link #endProposing}. */
  public CompletableFuture<Optional<PublishedSegment>> propose(PublishedSegment segment) {
    return decide(segment.generation(), segment.number(), PublishedSegment.CODEC.encode(segment));
  }

  /** For a stop, once production no longer records. No proposal is published after it. */
  public CompletableFuture<Done> endProposing(int generation) {
    return vault
        .keys(folder, PROPOSING)
        .thenCompose(
            begun ->
                begun.isEmpty()
                    ? Futures.done()
                    : Futures.repeat(
                        () ->
                            list(generation, 0)
                                .thenCompose(all -> decide(generation, all.size(), NONE))
                                .thenApply(Optional::isPresent)));
  }

  /**
   * Ends a generation. It may be repeated, and the first reason stands.
   *
   * @param reason a clause for users, such as "the schema changed"
   */
  public CompletableFuture<Done> withdraw(int generation, String reason) {
    return Agreement.decide(env, vault, folder, withdrawalKey(generation), reason.getBytes(UTF_8))
        .thenApply(_ -> Done.DONE);
  }

  /** Why the generation was withdrawn, if it was. */
  public CompletableFuture<Optional<String>> withdrawal(int generation) {
    return Agreement.chosen(vault, folder, withdrawalKey(generation))
        .thenApply(found -> found.map(bytes -> new String(bytes, UTF_8)));
  }

  /** The first generation that has not been withdrawn. */
  public CompletableFuture<Integer> generation() {
    return standingFrom(0);
  }

  /** Empty if it has not been published yet. */
  public CompletableFuture<Optional<PublishedSegment>> find(int generation, int number) {
    return vault
        .get(folder, key(generation, number))
        .thenApply(found -> found.flatMap(Segments::decode));
  }

  /** Those that have been published so far, from the one numbered {@code from} on. */
  public CompletableFuture<List<PublishedSegment>> list(int generation, int from) {
    var found = new ArrayList<PublishedSegment>();
    return Futures.repeat(
            () -> {
              var reads = new ArrayList<CompletableFuture<Optional<PublishedSegment>>>();
              for (int i = 0; i <= Math.min(2 * found.size(), READS_AT_ONCE); i++) {
                reads.add(find(generation, from + found.size() + i));
              }
              return Futures.all(reads)
                  .thenApply(
                      read -> {
                        read.stream()
                            .takeWhile(Optional::isPresent)
                            .forEach(it -> found.add(it.orElseThrow()));
                        return read.stream().allMatch(Optional::isPresent);
                      });
            })
        .thenApply(_ -> found);
  }

  private CompletableFuture<Optional<PublishedSegment>> decide(
      int generation, int number, byte[] proposal) {
    return Agreement.decide(env, vault, folder, key(generation, number), proposal)
        .thenApply(Segments::decode);
  }

  private static Optional<PublishedSegment> decode(byte[] bytes) {
    return bytes.length == 0 ? Optional.empty() : Optional.of(PublishedSegment.CODEC.decode(bytes));
  }

  private CompletableFuture<Integer> standingFrom(int generation) {
    return withdrawal(generation)
        .thenCompose(
            why -> why.isEmpty() ? completedFuture(generation) : standingFrom(generation + 1));
  }

  private static String key(int generation, int number) {
    return CaptureLayout.numbered(CaptureLayout.SEGMENTS + generation, number);
  }

  private static String withdrawalKey(int generation) {
    return CaptureLayout.SEGMENTS + generation + "/withdrawn";
  }
}
