package reprise.replay.gate;

/** The other sides of the gate's trade-offs, for timing alone: they survive no fault. */
enum Trial {
  /** Requests wait in their gateway, and gateways tell each other of every completion. */
  NONE,
  /** A gateway hears only of the completions that it asked for when it admitted a step. */
  ASKED,
  /** Gateways tell an agent, which tells the other gateways. */
  RELAYED,
  /** Requests wait in an agent, which all gateways tell, and which permits each when it is ready. */
  AGENT;

  static final Trial CHOSEN = valueOf(System.getProperty("reprise.trial", "NONE"));
}
