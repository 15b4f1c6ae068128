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

## Causes that go away

Under REPEATABLE READ, twelve sessions claimed and freed three keys, and an unchanged server gave `regressions`. An `INSERT … ON CONFLICT DO NOTHING` had got 40001, and succeeded in the replay.

A 40001 on one row had no tries and no doubt, on the ground that a lost row stays lost. That holds for a row that the snapshot sees. An insert conflicts with one that it does not see, and a third session can
delete that before the failure's upper bound.

| Option | Why not |
|---|---|
| Fail it without running it, as for SERIALIZABLE | A change that removes the conflict would pass. |
| Doubt it where it is | Each such failure would be undecidable, though the data fixes it. |
| Give every 40001 tries | Tries are the slowest steps, and would put the commonest failure in doubt. |
| Give it tries if a check of the newest rows may have caused it | Chosen. Only this was built. |

The case is `consistent` in its three captures, and `OrderingTest` has a saved stream of it.

### Foreign keys

Asking what else ignores the snapshot found more of the kind, by reading. A foreign key looks for children among the newest rows, and for a parent too if its table is partitioned. If it waits there for a
deleter, it gets 40001. After that deleter's commit it finds no row, and passes. So no state of the database repeats this failure.

Where the order saw the wait, that was already a doubt. But only a transaction's first statement has a snapshot of its own, and a commit goes where it was sent. A later statement that began during the commit
seemed to follow it undisturbed. The script `key-check-beside-a-commit` holds a commit up, and gave two false mismatches. With syncs on, the window is a whole flush.

| Option | Why not |
|---|---|
| Move the statement's start ahead of the commit | A try there waits for the lock, and one after it passes. |
| Doubt every failed check under one snapshot | A constraint's failure with nobody near would no longer be compared. |
| Doubt it if a commit on its tables is not known to have ended when it began | Chosen. Only this was built. |

A wrong guess: that the commit's answer always bounds it. An autocommit's answer has no recorded time, so the next snapshot's clock is the bound there.
