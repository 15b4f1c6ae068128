package reprise.postgres.result;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;

/** Masks the versions of rows in a result, since no two servers have the same ones. */
public final class VersionCells {
  private static final byte[] MASK = "xmin".getBytes(US_ASCII);

  private VersionCells() {}

  /** Any other message than a whole DataRow stays as it is. So do nulls. */
  public static Frame masked(Frame reply, List<Integer> columns) {
    if (columns.isEmpty() || reply.type() != 'D' || reply.missingBytes() > 0) {
      return reply;
    }
    List<byte @Nullable []> cells = Fields.values(reply.body());
    var row = new ByteWriter(reply.length()).int8('D').int32(0).int16(cells.size());
    for (int i = 0; i < cells.size(); i++) {
      byte[] cell = cells.get(i);
      if (cell == null) {
        row.int32(-1);
      } else {
        byte[] shown = columns.contains(i) ? MASK : cell;
        row.int32(shown.length).raw(shown);
      }
    }
    row.setInt32(1, row.size() - 1);
    return new Frame(row.array(), 0, row.size());
  }
}
