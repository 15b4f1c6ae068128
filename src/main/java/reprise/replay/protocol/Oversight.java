package reprise.replay.protocol;

import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.replay.protocol.GateControl.Wish;
import reprise.runtime.Method;

/**
 * A sliced run's heartbeat with every gate. It goes on between slices, so users see and steer the
 * whole run, and no other run takes an idle database.
 *
 * @param status null in the last beat
 */
public record Oversight(@Nullable RunStatus status) {
  public static final Method<Oversight, Answer> METHOD =
      Method.of("gate.oversee", Codec.json(Oversight.class), Codec.json(Answer.class));

  /** What a user has asked of the run since the beat before, if anything. */
  public record Answer(@Nullable Wish wish) {}
}
