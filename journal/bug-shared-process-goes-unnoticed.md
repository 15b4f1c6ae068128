# Sessions shared a pooler's server process unnoticed

**Found by** an independent model-run test of the gateway. In transaction mode, one session's `SET` reached another's read. The capture was complete, and its replay gave `regressions`.

**Cause.** Each gateway compared only its own sessions' processes, and only in probed transactions. A `SET` has no probe.

**Fix.** Gateways tell each other when their sessions were on each process, by the server's clock, so late news cannot make a gap in session mode. A session is also asked for its process with its settings.
And one that gets an answer after its process has passed on has shared it, whatever it sent.

**Cost.** Behind a pooler, a message to each other gateway at most every 50 ms, and one more probe for each new session.

**Left.** A session that was asked ahead of the start, and then sends nothing but unprobed commands, never names its process.

**Test.** `proxy/shared-process-goes-unnoticed`.
