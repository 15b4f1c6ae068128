# Phases on two gateways were not paired

**Found by** an independent model-run test of the core under faults.

**How it showed.** One gateway paused during a `PREPARE TRANSACTION`, and another served its `COMMIT PREPARED`. The commit counted as a bypassing write, so the capture had a false gap. Busy cores did the same once.

**Cause.** Phases were paired in the order in which gateways read their answers.

**Fix.** A second phase is sorted by when it was sent. If no first phase is open, it waits for one that was sent before its own answer. That one is then dated no later than the second phase.

**Test.** `events/phases-on-two-gateways-are-not-paired`. Its first form failed in two runs of three, and it now waits until all the gateway's threads have stopped.
