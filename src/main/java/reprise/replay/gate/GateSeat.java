package reprise.replay.gate;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.replay.protocol.GateControl.Claim;
import reprise.run.RunLog;
import reprise.runtime.Env;

/** A gate's room for one attempt, and who may drive it. */
final class GateSeat {
  Claim claim;
  int attemptNumber;
  volatile @Nullable HeldAttempt held;

  /** They are started when first needed, since most seats never hold an attempt. */
  final List<Env> loops = new ArrayList<>();

  GateSeat(int number) {
    claim = new Claim("", 0, number);
  }

  /** Returns whether the claim is a new one. */
  boolean obey(Claim next) {
    if (next.run().equals(claim.run()) && next.term() < claim.term()) {
      throw RunLog.takenOver(claim.run());
    } else if (next.equals(claim)) {
      return false;
    }
    claim = next;
    attemptNumber = 0;
    return true;
  }

  /** Empty if it has none, or if that has failed. */
  String attemptName() {
    HeldAttempt attempt = held;
    return attempt == null || attempt.isBroken() ? "" : attempt.name;
  }

  void dropAttempt() {
    HeldAttempt attempt = held;
    held = null;
    if (attempt != null) {
      attempt.close();
    }
  }
}
