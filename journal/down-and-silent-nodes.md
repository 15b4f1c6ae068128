# `down` took silence for proof

**Found by** independent model-run tests of operations and of the operator's tools.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| With a paused gateway, `down --disconnect` gave the capture a gap and exited 0. | It looked for silent gateways only after a stop that failed, and a gap is no failure. | It stops a capture only once every production gateway has answered or is known not to run. | `operations/down-gives-up-a-paused-gateways-capture` |
| Without the PID files, `down` stopped nothing and exited 0. | A node on loopback with no PID file counted as stopped, in every command. | It counts as stopped only if nothing listens on its port, or another cluster does. Otherwise it is asked, and `down` fails if it is silent. | `operations/down-leaves-nodes-running` |

**Cost.** One connection attempt for each stopped node on loopback. `down` waits 10 s for a silent gateway before it refuses.
