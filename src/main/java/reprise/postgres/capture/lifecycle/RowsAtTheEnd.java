package reprise.postgres.capture.lifecycle;

import java.util.List;
import java.util.stream.Stream;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;

/** Gives the {@link WrittenRows} that a stop has read, as {@link SurvivingRows} asks for them. */
record RowsAtTheEnd(CaptureStart start, EndState ending) {
  Stream<List<String>> of(SurvivingRows.Wanted table) {
    WrittenRows.Saved written =
        ending.written() == null ? null : ending.written().get(table.qualified());
    if (written == null) {
      return Stream.empty();
    }
    var rows = new WrittenRows(start.loop, start.vault, GatewayControl.rawFolder(start.folder));
    long last = ending.moment().snapshot().xmax();
    if (last <= 1L << 32) {
      return rows.load(table, written, null);
    }
    WrittenRows.Saved lookAlikes =
        StartNotes.read(start.loop, start.vault, start.folder)
            .map(outset -> outset.lookAlikes().get(table.qualified()))
            .orElse(null);
    boolean known =
        lookAlikes == null
            ? !start.opening.digests().tables().containsKey(table.qualified())
            : last - start.moment().snapshot().xmax() <= WrittenRows.LOOK_AHEAD;
    return known ? rows.load(table, written, lookAlikes) : Stream.empty();
  }
}
