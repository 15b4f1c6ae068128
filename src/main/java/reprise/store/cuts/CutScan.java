package reprise.store.cuts;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.CaptureSource;
import reprise.capture.ChangeBlock;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.runtime.Futures;
import reprise.store.cuts.DigestPass.State;
import reprise.store.kv.VersionedRows;

/**
 * Finds the digests at any number of cuts, in one reading of a capture's base and row changes. It
 * goes on to the end, where the digests must be production's.
 */
final class CutScan {
  private static final int CUTS_AT_ONCE = 8;
  private static final long END = Long.MAX_VALUE;

  private final Manifest capture;
  private final RowChanges changes;
  private final Function<Share, Rounds> rounds;
  private final Map<Long, Long> lastCommits = new HashMap<>();

  /** By last commit, added up over the shares. */
  private final Map<Long, State> states = new HashMap<>();

  CutScan(Manifest capture, RowChanges changes, Function<Share, Rounds> rounds) {
    this.capture = capture;
    this.changes = changes;
    this.rounds = rounds;
  }

  CompletableFuture<List<Cut>> run(List<Long> positions) {
    return Futures.forEach(
            positions,
            CUTS_AT_ONCE,
            position ->
                changes
                    .lastCommitBefore(capture, position)
                    .thenAccept(commit -> lastCommits.put(position, commit)))
        .thenCompose(_ -> changes.index(capture))
        .thenCompose(index -> scan(index).thenRun(() -> check(index)))
        .thenApply(_ -> positions.stream().map(this::cut).toList());
  }

  private CompletableFuture<?> scan(RowChanges.Index index) {
    var distinct = new TreeSet<>(List.of(RowBatch.BASE, END));
    distinct.addAll(lastCommits.values());
    List<Long> stops = List.copyOf(distinct);
    return Share.cover(
        share ->
            new DigestPass(rounds.apply(share))
                .run(capture, index, stops)
                .thenAccept(
                    found -> {
                      for (int i = 0; i < stops.size(); i++) {
                        State earlier = states.putIfAbsent(stops.get(i), found.get(i));
                        if (earlier != null) {
                          VersionedRows.addUp(earlier.digests(), found.get(i).digests());
                        }
                      }
                    }));
  }

  private Cut cut(long position) {
    long lastCommit = requireNonNull(lastCommits.get(position));
    State state = stateAfter(lastCommit);
    TableDigests digests = Digests.withSchema(new TableDigests(state.digests()));
    return new Cut(position, lastCommit, digests, state.emptied());
  }

  /** The index lists as many commits as production made. */
  private void check(RowChanges.Index index) {
    long made = ChangeBlock.commits(index.blocks());
    long found = stateAfter(END).commits();
    if (found != made) {
      throw wrong("it has the rows of %s commits, and production made %s".formatted(found, made));
    }
    expect(capture.opening().digests(), RowBatch.BASE, "start");
    CaptureSource.Closing closing = requireNonNull(capture.closing());
    if (!closing.endsEarly()) {
      expect(closing.digests(), END, "end");
    }
  }

  private void expect(TableDigests production, long commit, String end) {
    var found = new TableDigests(stateAfter(commit).digests());
    List<String> different = production.differences(Digests.rowData(found));
    if (!different.isEmpty()) {
      throw wrong(
          "its rows of %s are not those that production had at the %s"
              .formatted(TableDigests.some(different), end));
    }
  }

  private State stateAfter(long commit) {
    return requireNonNull(states.get(commit));
  }

  private Failure wrong(String why) {
    return Failure.failed(
        "capture %s cannot be cut: %s. It can still be replayed whole"
            .formatted(capture.name(), why));
  }
}
