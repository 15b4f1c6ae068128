package reprise.postgres.gateway.record;

import reprise.postgres.gateway.probe.SequencePositions;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.Tokens;

/**
 * Tells {@link SequencePositions} of a session's ways to set a sequence back that a statement's own
 * text does not show: the undoing of a restart, and an EXECUTE.
 */
final class SequenceResets {
  private final Recording recording;
  private boolean inTransaction;
  private boolean prepared;

  SequenceResets(Recording recording) {
    this.recording = recording;
  }

  void prepared(Tokens sql) {
    prepared |= recording.shapes.setsBack(sql);
  }

  void tagged(StatementShapes.Shape shape, String tag) {
    inTransaction |= shape.maySetBack();
    if (tag.equals("PREPARE")) {
      prepared(shape.tokens());
    } else if (tag.equals("ROLLBACK")) {
      undone();
    } else if (prepared && !shape.executes().isEmpty()) {
      recording.positions.setBack();
    }
  }

  /** Some of the open transaction is rolled back. */
  void undone() {
    if (inTransaction) {
      recording.positions.setBack();
    }
  }

  void ready(char status) {
    inTransaction &= status != 'I';
  }
}
