package reprise.postgres.analysis.tables;

import reprise.model.Touch;

/** Some columns of some rows. */
public record Cells(Touch rows, long columns) {
  public boolean isChangedBy(Cells change) {
    return (columns & change.columns) != 0 && rows.conflictsWith(change.rows);
  }
}
