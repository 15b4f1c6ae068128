# Recovering a replay

## Problem

An agent, a gateway, the sequencer or the coordinator can die or sleep while transactions are open and later commits have
been released. The successor must use the same snapshot, apply no write twice, and report each mismatch once.

## Options

1. **Move single sessions.** Log each session's state in the store and let any gateway adopt any session. Every kind of
   loss then has its own hand-over, and a sequencer that forgets an unsynced snapshot still forces all progress to be rebuilt.
2. **Rewind the store** to a checkpoint. Simple, but writes then take effect twice, and PostgreSQL cannot do it.
3. **Repeat from marks.** Under snapshot isolation with buffered writes, a transaction is a function of its snapshot. If the
   store remembers each request's snapshot and commit outcome, anything can be run again with the same result and no second effect.

Only the third was built. It covers the loss of a gateway, of the sequencer and of the whole cluster with one
mechanism, a new *attempt*, and costs repeating about a second of work.

## What follows from it

- **Snapshots need no sync.** A snapshot's record is ahead of every commit that it released in the log. If a crash loses
  the snapshot, it loses those commits too, and the attempt ends with the sequencer's term, so no old notice is believed. Marks must wait for
  the sync, though: see [below](#a-false-mismatch).
- **A mark has two positions.** *Compared* says what has been counted. *Settled* lies before the lane's oldest open
  transaction, and is where a repeat starts. Run-ahead is bounded from *compared*: bounding it from *settled* would deadlock on
  a transaction longer than the bound.
- **An agent's loss needs no new attempt,** which matters for PostgreSQL, where none is possible. The gateway keeps results until
  the mark past them is saved.
- **The coordinator is the only writer of findings.** The first sketch had each agent save its own marks. With 500 agents
  that is 500 synced writes a second, and a woken agent can write behind its successor. Now an agent's answer to a poll carries
  new marks with their counts and findings, an answer that is late is dropped whole, and the lanes start again from the old marks.
- **Two coordinators.** The vault has no compare-and-set, so each coordinator writes under its own term, and checkpoints name their
  parent. A successor claims the run and fences the gateways first, and reads the checkpoints second. The old one lets the store forget only
  what it had saved while it still held the claim, so the successor has always seen that checkpoint. At first it was enough that every gateway
  had accepted the checkpoint. But a fence misses a gateway that is starting again, and in one simulated run the successor then
  lost over 1,200 attempts on a request that the store had forgotten. The check costs one listing for each checkpoint.
- **Timings are not exact across a coordinator's death.** Thousands of histograms are too large to save twice a second, so they
  are saved every 30 s. Counts and findings are exact.

## A wrong first idea

Marks were first a page and an offset. A join node shares its position with the request that it holds back, so a mark could fall
between two steps of one position, and a dependency on the first would never be met after a restart. Marks now fall only where the
position rises.

## A false mismatch

"Snapshots need no sync" had a hole, which the first release has too. Seed 4023612 at 05d9e1f gave one mismatch with no bug. A
sequencer that was cut off, and still had its lease, gave a snapshot that it could not log. A join node waited for that snapshot, and its
lane's mark moved past it, while the snapshot's own lane stayed behind. The next attempt skipped the join, so the commit behind it ran
first, and the repeated snapshot saw it. The argument had covered the log, and not the marks.

| Option | Why not, or why |
|---|---|
| Sync every snapshot | It puts a sync on the critical path. |
| Walk settled joins again | It needs pages from before the marks, and a commit that wrote nothing under a bug passes an order on in the same way. |
| Sync before saving a checkpoint | A failed sync would have to roll marks, counts and findings back. |
| Sync before taking an agent's answer | Chosen, and the only one built. An answer can already be dropped whole, and no request waits for it. |

Seeds that only cut the sequencer off in paced replays gave 1 false mismatch in 10,000 before, and none after. That is too few to
prove anything, so a direct test holds the sync back and demands that everything is repeated.

The fix brought a fault of its own (seed 8144158 at 9d71736). With the store restored under gateways that had nothing left to run, each
resume went on with their attempt and was refused. A run that stops on a refusal now has the gateways drop the attempt.

## Bugs that the simulator found

- **A power loss took plan pages with it,** since they are not synced, and the run ended as inconclusive. The coordinator now builds
  the plan again in mid-run and checks that its digest is the same, while the agents keep asking.
- **The newer of two `--resume` commands could lose** (8 of 200 seeds). An older command that was slow to claim its term claimed it
  later, and the newer one failed. A coordinator that has been taken over now waits for its successor's result, and takes the run
  back if no successor shows up for two minutes.
- **A clock set back hid the unfinished run** from `--resume`, which took the latest by date. A new run is now dated after all others.
- **A command that slept through its restore reset the store under its successor** (2 of 4,000 whole-cluster seeds). The verdict was
  right, inconclusive, but the run could never finish. So `--resume` starts such a run over. It first saves an empty checkpoint, since otherwise a crash after the restore would pair old marks
  with a fresh base. A running coordinator never starts over by itself: two runs could then restore over each other for ever.
  Fencing the reset seemed to need coordinators' terms in the store's log. It does not: the command reads the store's timestamp, then
  checks that it is still in charge, and the reset fails if the store's run has a later base. That was added when a sleeper woke after
  the verdict. Starting over is still needed after a user's own `restore`.
- **`--resume` said "already finished" with exit 2 when the verdict had been saved and never shown.** Always giving the last verdict
  would be wrong too: a command killed before it created its run would get an older run's "consistent". So a run is marked once its
  report has been written, and `--resume` gives the verdict only of a run that has no such mark.
- **The same sleeper's late loads overwrote rows in mid-run** (1 of 10,000 seeds). They were counted as foreign writes, so the verdict
  was inconclusive, but the run was spoiled. The store now takes no load between a run's first attempt and the next reset.
