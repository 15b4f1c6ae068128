# Where a gap begins and ends

While a gap only refused a capture, its times were a hint. A salvage promises that it holds every request outside them.

## A transaction that is cut

[The check from outside](promise-check.md) found reads that were answered up to 12 ms before an overflow's gap, and were not in the salvage.
The gap was dated by the drop, but a record waits up to 20 ms in its worker first.

A margin of 20 ms would have passed that check, and been wrong. A salvage leaves out all of each transaction that was open at the drop, however old, and its
later requests too. The same held for a transaction that did something unrecordable.

| Cause | Begins | Ends |
|---|---|---|
| Dropped records or `COPY` data | At the stream's horizon, before which every transaction is whole | With the last request of a transaction that was cut |
| A session's unrecordable request | With that session's transaction | Likewise |

Horizons are by the server's clock, and a stream's gaps by the gateway's. So a gap is dated by the horizon's age, and clocks that differ do not shift it.

A killed gateway cannot date its own gap, so [its records carry the clocks' difference](bug-kill-after-a-clock-jump.md).

## A life that nobody heard of

A killed gateway's gap ends when its process is seen to be gone. But it may start again, serve without reaching the recorders, and be killed again. Only its own disk knows that.
A later life that joins or answers the stop reads that disk, so the hole is a gateway that is still away at the stop.

| Option | Verdict |
|---|---|
| It never serves without the recorders | Production would depend on them. |
| Its gap lasts to the capture's end | Right, but one kill would seem to cost hours. |
| It tells its peers, or they report a life that they see | Wrong again if it is cut off from them too, or they stand still. |
| **Peers vouch for its absence, and all other time is a gap** | Chosen. A failure of the watchers only lengthens `missing`. |

Only the last was built. A life listens for a second before it serves without word, so one refused connection vouches for that second. Peers now look four times a second, where it was twice,
and the stop asks them for what they have seen.

**Price.** They keep that in memory. If every watcher has been restarted since, or the lost gateway's machine falls silent, `missing` has time in which nothing was lost.

**Tests.** `capture/gap-covers-the-transactions-that-it-cuts`, `capture/killed-gateway-serves-unseen`, `RecordingTest` and `AbsencesTest`.
