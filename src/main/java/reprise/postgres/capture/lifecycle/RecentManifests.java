package reprise.postgres.capture.lifecycle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * The manifests that can still bear on the order. A statement's neighbours are looked for in the
 * records and the WAL since a seam from before it began, and not in the whole capture's.
 */
final class RecentManifests {
  /** {@code firstBlocks} is by stream. */
  private record Link(SegmentManifest manifest, Map<String, Integer> firstBlocks) {}

  private final CaptureStart start;
  private final KnownPasswords passwords;
  private final String raw;
  private final Map<String, List<String>> blocks = new LinkedHashMap<>();
  private final ArrayDeque<Link> links = new ArrayDeque<>();
  private Snapshot since;
  private @Nullable SegmentManifest limit;

  RecentManifests(CaptureStart start, KnownPasswords passwords) {
    this.start = start;
    this.passwords = passwords;
    raw = GatewayControl.rawFolder(start.folder);
    since = start.moment().snapshot();
  }

  void add(SegmentManifest next) {
    var firstBlocks = new HashMap<String, Integer>();
    long horizon = Long.MAX_VALUE;
    for (SegmentManifest.Stretch stretch : next.streams()) {
      List<String> keys = blocks.computeIfAbsent(stretch.stream(), _ -> new ArrayList<>());
      firstBlocks.put(stretch.stream(), keys.size());
      keys.addAll(stretch.blocks());
      horizon = stretch.ends() ? horizon : Math.min(horizon, stretch.horizon());
    }
    links.addLast(new Link(next, firstBlocks));
    for (Link link : links) {
      limit = link.manifest.last() || link.manifest.after() < horizon ? link.manifest : limit;
    }
  }

  /**
   * The latest whose seam all streams' horizons have passed. So all that ran beside a statement
   * which ended before that seam is known.
   */
  Optional<SegmentManifest> limit() {
    return Optional.ofNullable(limit);
  }

  /** All that it does not see has ended in the recent records and WAL, or not yet. */
  Snapshot since() {
    return since;
  }

  /** Takes a time before which no statement began that has yet to be stamped. */
  void forgetBefore(long time) {
    for (Link link : List.copyOf(links)) {
      if (link.manifest.after() < time) {
        since = link.manifest.seam();
        links.removeIf(it -> it.manifest.number() < link.manifest.number());
      }
    }
  }

  /**
   * Forgets the keys of a stream's blocks that neither it nor the stream's reader will read again.
   * Returns the first that it keeps.
   */
  int forgetBlocks(String stream, int firstForReader) {
    int first = Math.min(firstForReader, links.getFirst().firstBlocks.getOrDefault(stream, 0));
    Collections.fill(Objects.requireNonNull(blocks.get(stream)).subList(0, first), "");
    return first;
  }

  /** From its first block. */
  RawBlocks stream(String name) {
    return new RawBlocks(
        start.loop, start.vault, raw, Objects.requireNonNull(blocks.get(name)), passwords);
  }

  /** What the newest manifest has added to each stream. */
  List<RawBlocks> newest() {
    return from(links.getLast());
  }

  Stream<Exchange> records() {
    return from(links.getFirst()).stream().flatMap(RawBlocks::records);
  }

  /** As {@link RawBlocks#statements}. */
  Stream<String> statements() {
    return from(links.getFirst()).stream().flatMap(RawBlocks::statements);
  }

  WalCommits wal() {
    return wal(links.stream().flatMap(it -> it.manifest.walParts().stream()).toList());
  }

  WalCommits wal(List<String> parts) {
    return new WalCommits(start.loop, start.vault, raw).only(parts);
  }

  private List<RawBlocks> from(Link link) {
    return blocks.keySet().stream()
        .map(name -> stream(name).from(link.firstBlocks.getOrDefault(name, 0)))
        .toList();
  }
}
