package reprise.postgres.gateway.proxy;

import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.record.Recording;

/** Whether a recording has lost a session, which lasts until that is greeted again. */
final class SessionGap {
  private record Lost(Recording recording, Loss why) {}

  private final ProbeVeto veto;
  private @Nullable Lost lost;

  /** Whether a message has gone to the server since its latest greeting. */
  private boolean served;

  SessionGap(ProbeVeto veto) {
    this.veto = veto;
  }

  void greeted() {
    served = false;
  }

  void serving() {
    served = true;
  }

  void enter(Recording recording, Loss why) {
    lost = new Lost(recording, why);
  }

  /** For an unrecorded session whose gateway has joined a capture after it began to serve. */
  void joinedLate(Recording recording) {
    if (served) {
      enter(recording, Loss.BEFORE_JOINING);
    }
  }

  boolean isOpen() {
    return lost != null;
  }

  boolean isIn(Recording recording) {
    return lost != null && lost.recording == recording;
  }

  /** Ends it if it may, and returns whether it has. Call it between two transactions. */
  boolean leave(Recording recording) {
    boolean may = served && veto.inForce() == null && recording.takeGreeting();
    lost = may ? null : lost;
    return may;
  }

  /** Has it cover a transaction that began then. */
  void prolong(long sinceNanos) {
    if (lost != null) {
      lost.recording.prolong(lost.why, lost.recording.clock.at(sinceNanos));
    }
  }
}
