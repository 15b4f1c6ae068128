# Gateways that join a recording

**Problem.** On PostgreSQL, the first request through a gateway that was added, or started again after a drain, made a gap. So no gateway could be replaced in a two-hour window.

**Choice.** At its first request, such a life gets the start's survey from the gateways that record, and becomes their peer. It agrees on a seat with the recorders, which keeps its session IDs apart and
puts its stream on the roster. It then asks the peers for all that they have announced so far, and for the clock. Asking in that order leaves no announcement unheard.
The stop needed no change to its merge: [an earlier entry](lives-of-gateways.md) had guessed wrongly that it would.

| Not taken | Why |
|---|---|
| Store the survey on the recorders | It holds passwords. So a cluster's only gateway still cannot be replaced. |
| Survey production afresh | It would run a start's catalog queries on a gateway, and miss what clients have announced and not yet committed. |
| Join as the life begins | A life that is killed before any request would then make a gap, where it makes none today. |
| Join while the start still copies | That start may try again under a later snapshot, without knowing of this gateway. |
| Join after a kill too | That life does not wait for the recorders, and the capture has its gap already. |

A life that fails to join serves as before, and its mark or its unsealed stream is the gap.

**Left.** The gateway that holds the slot still cannot be drained without losing the row changes.

**Tests.** `capture/gateways-join-a-recording` and `capture/joined-gateway-is-killed`.
