# A slow gateway failed `capture start`

**Found by** CI, where two fault tests failed with "production-gateway-1: no answer in time" on a busy machine, and by an independent model-run
test of operations.

**Cause.** Every call of a start had the timeout that suits the pause, 1.8 s. After one more silence of that length the start gave up, whatever
was left of `--wait`.

**Fix.** `RpcClient.callPatiently` waits for a slow node, repeats a message whose connection was lost, and fails at once only if nothing listens
on the port. A start uses it for all but the two calls of the pause. Silence there ends the try, so that clients go on, and the next try waits
for the gateway with nobody held back. Short calls in a loop were not used: a paused gateway would wake to many surveys, some after the hold.

The same mistake was in four more places:

| Call | Before | Now |
|---|---|---|
| The start of the log's watch | dropped after 1.8 s | `--wait` |
| The start and the seal of row changes | the capture did without them after 10 s | 60 s |
| `drain` | failed after 10 s | 60 s |
| `down`'s count of clients | refused after 2 s | 10 s |

**Cost.** A start beside a gateway that is cut off fails after `--wait`, not after 4 s.

**Test.** `capture/paused-gateway-fails-a-start`.
