# Planning on many machines

## The problem

Slices give a verdict for 180 million requests in about two minutes, and none can start before there is a plan. Planning took 28 to 67 s on
one machine, and 137 s on separate ones. More planners could not have helped: everything that a task read or wrote went through the three recorders.

## The roofline

For 180 million requests, 16 planners of 8 cores and three recorders. A recorder was seen to take in about 100 MB/s, and to send at least 170.

| Resource | Work | Least time |
|---|---|---|
| Planners' cores | 1.8 to 2.3 µs a request | 3 s on 128 cores |
| Compiling | Every planner compiles each of five stages for itself, and stages do not overlap. | about 1 s a stage, judging by small plans |
| Recorders, reading the capture | 18 bytes a request once, or 25 if the stamps are read twice | 6 s, or 9 s |
| Recorders, intermediates | 32 bytes, written twice and read once | 38 s to take them in |
| Recorders, the plan | 34 bytes, written twice | 41 s to take it in |
| The command | 8 bytes a request of graph for the critical path, and a serial pass | 5 to 14 s |

So the cores were nearly free, and the floor is about 10 s: the capture is read once, and the stages compile. All the rest had to leave the wait.

## What was changed

Seconds at which each stage ended, for hot-row on new nodes of virtual machines about 1 ms apart. One run each. The first row is `plan`. The others are
`replay --slices`, which also searches for cuts and restores meanwhile, and they count from the command's start.

| Build | Planners | Order | Scan | By object | By session | Slices can start |
|---|---|---|---|---|---|---|
| Intermediates stay on the planners (cf8cd60) | 16 | 4.2 | 7.5 | 11.8 | 16.7 | 61 |
| The replay starts from a draft (48e140f) | 16 | 7 | 11 | 16.5 | 21 | 27.5 |
| Blocks read once and early, chunks stay put, no backups, 128 parts (b00b2b3) | 16 | 5.6 | 8.7 | 11 | 13.5 | 18 |
| The same | 32 | 7 | 10 | 12.7 | 15.3 | 19 to 20 |

The release was not run on these machines. The four changes of the third row were not timed apart, and its runs had later commits too.
Twice the planners gain nothing, so cores are not the limit.

**Intermediates.** With 27 million requests on one machine, the recorders wrote 68 bytes a request where they had written 132, for the same
digest. Wall time there stayed at 12.3 s: a recorder on the same machine was never the limit.

**Backups.** The first version kept one copy (6e23fae). A test that kills the only busy planner then saw all its finished tasks run again, which the
guarantees rule out. So a second planner got a copy, sent after the task had answered. That seemed free, and was not: the copies of one stage compete
with the reads of the next. The two merges took 10 s with them, and 4.8 s without them and with twice the parts. A lost planner costs its share of the work,
so copies are now made only where that share is a quarter or more.

**Drafts.** Storing the plan was 43 of the 61 s. A replay needs the pages and the digest, and neither two copies nor the critical path. The planners keep the pages
and agents fetch them there. An agent finds a chunk by asking all planners for one of its pages, so no list of holders is stored, and none can be stale.
Storing is the usual layout task, which copies the draft if its planner has it and otherwise computes it. So a lost draft needs no repair of its own. In a run of 101 s, storing
ended before the last slice.

**Restoring meanwhile.** A plain `replay` of a capture with no plan now restores while it plans, which hides the shorter of the two. That was not timed apart.

## What went wrong on the way

- A paused planner held a build up for twice the 2 s limit. A second copy of a slow task was sent out just before the command gave that planner up, and
  waited for it afresh. The command now tells the other planners whom it has lost.
- Two planners that reach the command and not each other would each find the other's output lost, and it could be made again in the same place.
  A task that runs again now avoids its last planner.

## What was not kept

| Tried | Result |
|---|---|
| More chunks for 5 million requests, which have 6 | On new nodes of a machine with a load of 50: 8.4 and 8.9 s with 6, 6.5 and 7.8 s with 12, and 7.8 and 5.5 s with 24. Processor time rose from 36 to 41 and 47 s. That is little gain for smaller pages and other digests. |

These were argued and not built.

- **Planning during the capture.** Chunks are equal shares of the final count, and the scan needs a survey of the whole capture. Planning before the seal would change the
  plan's bytes, or be done again. It would also give nothing to a capture that is imported, copied or planned anew.
- **Starting a slice before the whole draft is there.** A run names its plan by a digest over all chunks, and the layout is the only stage left to hide.
- **One copy of the plan.** It halves the storing, which is no longer waited for, and one lost recorder would mean a new build.

## What is left

That is 18 s against a floor of about 10. Ordering ends at 5.6 s, of which 3.9 s pass before its first task has answered: the command starts, lists the blocks and connects, and the planners compile.
The other stages take 2.3 to 4.5 s each, where their processor time would fit in one. No profile was taken on those machines, so compiling and first
connections are a guess. Planners that had rehearsed before the seal would show it.
