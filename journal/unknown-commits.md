# Commits of unknown outcome

## The problem

A commit that the store did not answer in 30 s made a gap in the running capture, and in any that its gateway joined in
the next 60 s. That was wrong both ways. A commit that never happened cost a capture, and one that reached the store
later than that went unrecorded in a capture called complete. The second is not far-fetched: in the simulator, a commit
held in a cut link took effect three minutes after its client had been told 40003.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | No proof at any length. |
| Count each incarnation's commits in the store | A proof, but it puts a name into every commit's log record. |
| **Count the window's commits** | The same proof for nothing: each commit takes one timestamp, so the count is the window's length. It also catches a writer that is no gateway, and a gateway bug that drops a commit. It cannot say when or where, so the gap is the whole window. |
| Go on repeating the commit until it is answered | It could take effect long after the client had looked and found nothing. |
| **Settle it, and fence it if it has not come** | One call and one log record, both off the usual path. |

We do both. Settling saves the capture, and the count is the proof when settling fails, as when the store has dropped the
snapshot of a gateway that was cut off.

By the time of the settlement the client's session has gone on, and may be inside another transaction. So the commit
cannot join that session. It is recorded as changed rows, like a transaction that was open at the start, under a spare
session ID.

## Requests with no snapshot

A gateway learns of a capture from a snapshot, so a request that failed without one was left out if it was the gateway's
first in the window. Making it wait for a snapshot would have delayed cancels, and could not cover a store that does not
answer. It is kept instead until the next snapshot, which the gateway asks for at once. A request in the last round trip
before a start may so be included, and one in the last round trip before a stop left out. Neither has any effect.
