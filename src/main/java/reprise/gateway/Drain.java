package reprise.gateway;

import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Method;

/**
 * How far a gateway is in retiring.
 *
 * @param sessions those that are still open
 * @param finished true once none is left and its streams are sealed: stopping it makes no gap
 */
public record Drain(int sessions, boolean finished) {
  /** How the status line of a draining gateway begins. */
  public static final String DETAIL = "draining";

  /** Makes the gateway turn new clients away. It answers at once: repeat it until finished. */
  public static final Method<Done, Drain> METHOD =
      Method.ofAnyBuild("gateway.drain", Codec.json(Drain.class));

  /** A gateway may answer with what a capture would lose if it stopped, even once it is drained. */
  public static final Method<Done, String> OBSTACLE =
      Method.ofAnyBuild("gateway.drain-obstacle", Codec.STRING);
}
