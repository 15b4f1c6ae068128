# Dating a failure

## The problem

Twelve REPEATABLE READ updates waited for a row whose holder's gateway was paused for 2.5 s. All failed with 40001 when the holder committed. In the replay some got 55P03.

The first attempt to reproduce it, with just those steps, gave 41 failures and no fault. Both gateways had gone without a probe for the same time, so their clocks were equally
far behind. With 30 queries by the holder between the pause and its commit, 5 of 48 failures got 55P03.

That shows the cause. No probe can follow a failure, so its time is its gateway's lower bound for the server's clock, which loses 0.5 ms a second without probes. The
holder's gateway had just corrected its own. So a failure was dated over a millisecond before the commit that caused it, and its last try met the lock. It was undecidable and no
mismatch, since a failure under another's lock was already in doubt. [postgres-races.md](postgres-races.md) had guessed this cause, and left it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read the clock after each failure | A failed transaction takes no probe until its client rolls back, and the client may take any time for that. |
| Correct old times from the gateway's next probe | It is still a lower bound, so it only narrows the window. |
| Date the failure and all its session's later events by an upper bound | A lock would seem freed after its waiter had gone on, and a late snapshot would pull other sessions' events ahead of commits. |
| Keep the failure running until its upper bound, and let only harmless events wait behind it | Chosen. |

A session's probes bound how far its gateway is behind (`ClockLag`). The old bound for a statement with no probe of its own counted only the drift since its transaction began, and so could be too low.
The session's next snapshot ends the wait at once, since it must see the cause. What usually follows a failure frees nothing in a replay: the `ROLLBACK`, a
`ROLLBACK TO` the savepoint that the failure has already gone back to, and the disconnect. Those wait. Any other event cuts the wait short, and the failure is then in doubt if a commit on what it uses
comes before the bound, as before. A waiting disconnect gives way to a connect that needs its slot, so a replay still has no more connections than production had.

`WaitsIT` stages it, and is `consistent`.

## It is not the unexplained lock timeout

That one ([postgres-races.md](postgres-races.md#table-locks)) was a mismatch between two statements that had succeeded. Probes date both ends of those, and this cause can only move a statement with no probe behind it.
Its capture was not kept, so this rests on the record of it. It is still unexplained.

## Other statements with no probe behind them

`VACUUM` and its kin both wait for locks and free them, so no later date is safe. One that overlaps a schema change, up to its bound, is in doubt: it looks its tables up at its start, and skips one that is gone
when its turn comes. It changes no row, so it taints nothing, and in a block it is undone so that its error leaves the transaction whole.

A commit that failed on a deferred constraint was always in doubt. Now it is so only if another transaction touched those rows since it began, up to its bound, or if it wrote several rows.

## Commands that are not replayed

A `GRANT` to a role that was made in the capture failed in a replay, and was a mismatch. Making the role on the test server would be exact, but changes what that server's databases share. Tainting everything after any
such command would let one password rotation blind a two-hour capture. A capture keeps only the commands' first words, so they fall into three classes (`UnreplayedCommands`), and one that is not known to do less taints everything.
