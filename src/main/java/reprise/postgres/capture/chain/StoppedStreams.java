package reprise.postgres.capture.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.raw.Exchange;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * A stopped capture's raw streams. Searches of them skip the blocks that its chain accounts for.
 *
 * @param names one for each of the {@code streams}
 */
public record StoppedStreams(ManifestChain chain, List<String> names, List<RawBlocks> streams) {
  /** The text of every statement, as {@link RawBlocks#texts} gives it. */
  public Stream<String> texts() {
    int kept = SealedTexts.count(chain);
    SegmentManifest covered = kept == 0 ? null : chain.require(kept - 1);
    return Stream.concat(
        SealedTexts.read(chain, kept), outside(null, covered).flatMap(RawBlocks::texts));
  }

  /**
   * All records of the transactions that began before the start had ended, all that ended after a
   * time, and maybe others. It lacks those that have been freed.
   */
  public Stream<Exchange> atTheEdges(long time) {
    SegmentManifest to = chain.newest().orElse(null);
    while (to != null && (to.last() || to.bound().clock() >= time)) {
      to = to.number() == 0 ? null : chain.require(to.number() - 1);
    }
    SegmentManifest from = to == null ? null : chain.require(0);
    long started = from == null ? 0 : from.seam().clock();
    while (from != null
        && to != null
        && from.number() < to.number()
        && from.streams().stream().anyMatch(it -> it.horizon() < started)) {
      from = chain.require(from.number() + 1);
    }
    return outside(from, to).flatMap(RawBlocks::keptRecords);
  }

  /** Leaves out the blocks that are sealed with {@code to}, and were not with {@code from}. */
  private Stream<RawBlocks> outside(@Nullable SegmentManifest from, @Nullable SegmentManifest to) {
    return IntStream.range(0, streams.size())
        .mapToObj(
            i -> {
              RawBlocks all = streams.get(i);
              var keys = new ArrayList<>(all.keys());
              keys.subList(
                      ManifestChain.blocksOf(names.get(i), from),
                      ManifestChain.blocksOf(names.get(i), to))
                  .clear();
              return new RawBlocks(all.loop(), all.vault(), all.folder(), keys);
            });
  }
}
