package reprise.postgres.analysis.footprint;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.Edit;

/** Production's changes for one statement. Only a thread that encodes its steps reads the rows. */
public final class Mend {
  /** The qualified names of all tables that it may write, without their heirs. */
  public final List<String> tables;

  private final CheckedEdits edits;
  private final Footprint footprint;
  private final Map<Table, Long> open;
  private volatile byte @Nullable [] encoded;

  Mend(List<String> tables, CheckedEdits edits, Footprint footprint, Map<Table, Long> open) {
    this.tables = tables;
    this.edits = edits;
    this.footprint = footprint;
    this.open = open;
  }

  /** Its {@link Edit}s, which all of the statement's steps share. Any thread may ask. */
  public byte[] encode() {
    byte[] known = encoded;
    if (known == null) {
      known = Edit.encode(edits.of(footprint.values.rowChanges().orElseThrow(), open));
      encoded = known;
    }
    return known;
  }
}
