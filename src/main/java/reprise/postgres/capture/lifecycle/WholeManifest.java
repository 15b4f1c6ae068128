package reprise.postgres.capture.lifecycle;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;

/** The one manifest of a capture that is ordered whole, at its stop. */
final class WholeManifest {
  private WholeManifest() {}

  static SegmentManifest of(
      CaptureStart start, EndState ending, List<String> names, List<RawBlocks> streams) {
    Snapshot last = ending.moment().snapshot();
    RowLog.Seal rows =
        RowLog.open(start.loop, start.vault, start.folder).map(it -> it.seal).orElse(null);
    return new SegmentManifest(
        0,
        last,
        ending.after(),
        last,
        last.xmax() + Objects.requireNonNullElse(ending.unlisted(), 0L),
        IntStream.range(0, streams.size())
            .mapToObj(i -> stretch(names.get(i), streams.get(i)))
            .toList(),
        rows,
        new WalCommits(start.loop, start.vault, GatewayControl.rawFolder(start.folder)).keys(),
        start.loop.call(() -> start.vault.keys(start.folder, ClockJumps.KEYS)),
        new SegmentManifest.Definitions(
            ending.moment(),
            Objects.requireNonNullElse(ending.altered(), List.of()),
            ending.surroundings() == null ? List.of() : ending.surroundings().unlogged()),
        rows != null
            && OrderingPass.MENDS_CODEC.decode(
                start.loop.require(start.vault, start.folder, OrderingPass.MENDS)),
        null,
        true);
  }

  private static SegmentManifest.Stretch stretch(String name, RawBlocks stream) {
    return new SegmentManifest.Stretch(
        name, stream.keys(), stream.keys().size(), Long.MAX_VALUE, true);
  }
}
