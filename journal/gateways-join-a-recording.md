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

**Later.** [The slot is handed over](row-changes-outlive-a-gateway.md) too. And a gateway that records introduces itself to its peers each second, since one may have been silent when it joined.

**Tests.** `capture/gateways-join-a-recording` and `capture/joined-gateway-is-killed`.

## A peer that wakes

Until the next introduction, such a peer told the newcomer nothing: not of a new password, nor of code that makes probes unsafe. Now it asks each gateway that it has told for its peers, and tells those too, before its client's statement goes on.
The order matters. A newcomer that is not yet on that list will get the news from that gateway as it joins.

Faster introductions would only narrow the window. Reading the seats from the recorders would make clients wait for those. The cost is one more call to each peer for each announcement, and was not timed. `GatewayPeersTest` has it.

## When all peers are silent

A life tried to join once. If no peer answered, it served unrecorded until the stop, and its gap was the whole capture. It now tries every 7 s while the capture is open.
Its gap runs from its first request to the join, and on through each transaction that was open then. Its older sessions are greeted as after any gap, a few at a time.

Joining alone would need no peer, but a silent one may be recording, and its clients may have announced a `REVOKE` or a password that no survey shows yet.
So a gateway whose peers all stay silent still does not record. `capture/gateway-joins-once-a-peer-wakes` has the rest.
