package reprise.postgres.proxy;

import reprise.postgres.text.Tokens;

/**
 * Tells {@link Positions} of a session's ways to set a sequence back that a statement's own text
 * does not show: the undoing of a restart, and an EXECUTE.
 */
final class SetBacks {
  private final Recording recording;
  private boolean inTransaction;
  private boolean prepared;

  SetBacks(Recording recording) {
    this.recording = recording;
  }

  void prepared(Tokens sql) {
    prepared |= recording.shapes.setsBack(sql);
  }

  void tagged(Shapes.Shape shape, String tag) {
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
