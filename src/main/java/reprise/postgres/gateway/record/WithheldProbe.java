package reprise.postgres.gateway.record;

/**
 * Holds back the probes behind an Execute with a row limit. The server begins no new command behind
 * a suspended portal, and most probes would. That is harmless once the portal has ended, or if the
 * client's next message begins one too.
 */
final class WithheldProbe {
  private static final String WOULD_SHOW =
      "a pipeline went on behind a write that a row limit had suspended, where code may deallocate";

  private final SessionRecorder recorder;
  private final boolean writes;
  private final Runnable probe;
  private final Runnable forgo;
  private boolean suspended;
  private boolean goesOn;
  private boolean decided;

  /** It runs one of {@code probe} and {@code forgo}, unless the Execute fails first. */
  WithheldProbe(SessionRecorder recorder, boolean writes, Runnable probe, Runnable forgo) {
    this.recorder = recorder;
    this.writes = writes;
    this.probe = probe;
    this.forgo = forgo;
  }

  boolean isDecided() {
    return decided;
  }

  void foresee(SessionRecorder.Next next) {
    goesOn = !next.beginsCommand();
    if (!goesOn || suspended) {
      decide(!goesOn);
    } else {
      recorder.pipe.flush();
    }
  }

  /** Takes the Execute's last reply. */
  void answered(boolean isSuspended) {
    suspended = isSuspended;
    if (!suspended || goesOn) {
      decide(!suspended);
    }
  }

  private void decide(boolean mayBeginCommand) {
    if (decided) {
      return;
    }
    decided = true;
    if (mayBeginCommand) {
      recorder.probes.endCommand();
    }
    if (mayBeginCommand || !writes || recorder.probes.keepsCommand()) {
      probe.run();
      if (goesOn) {
        recorder.pipe.flush();
      }
    } else {
      recorder.obstacle = WOULD_SHOW;
      forgo.run();
    }
  }
}
