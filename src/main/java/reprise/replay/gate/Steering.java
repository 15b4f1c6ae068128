package reprise.replay.gate;

import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.Oversight;
import reprise.replay.protocol.RunStatus;
import reprise.runtime.Env;

/**
 * Carries the running replay's status to users, and their wishes to it. While a sliced run oversees
 * the gate, users deal with that run, and its slices follow it.
 */
final class Steering {
  private final Env env;
  private final Mailbox run = new Mailbox();
  private final Mailbox overseer = new Mailbox();

  private final class Mailbox {
    @Nullable RunStatus status;
    @Nullable Wish wish;
    long lastBeat;

    @Nullable Wish beat(@Nullable RunStatus latest) {
      Wish taken = wish;
      status = latest;
      lastBeat = env.nanoTime();
      wish = null;
      return taken;
    }

    @Nullable RunStatus live() {
      return env.nanoTime() - lastBeat < GateControl.ABANDONED.toNanos() ? status : null;
    }
  }

  Steering(Env env) {
    this.env = env;
  }

  /** Null unless a command is driving a run now. */
  @Nullable RunStatus status() {
    return addressee().live();
  }

  Done wish(Wish wanted) {
    addressee().wish = wanted;
    return Done.DONE;
  }

  /** Takes a coordinator's heartbeat, and returns what is wanted of it. */
  @Nullable Wish beat(@Nullable RunStatus status) {
    Wish wish = run.beat(status);
    RunStatus whole = overseer.live();
    return whole == null ? wish : whole.paused() ? Wish.PAUSE : Wish.RESUME;
  }

  /** A wish that has waited for long may have been overtaken at the other gates. */
  Oversight.Answer oversee(Oversight beat) {
    boolean fresh = overseer.live() != null;
    Wish wish = overseer.beat(beat.status());
    return new Oversight.Answer(fresh ? wish : null);
  }

  void forgetWish() {
    run.wish = null;
  }

  void forgetStatus() {
    run.status = null;
  }

  private Mailbox addressee() {
    return overseer.live() == null ? run : overseer;
  }
}
