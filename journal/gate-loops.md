# The gate's loops

## The problem and its limit

A replayed request cost 9 µs in the loops, against about 0.3 µs of unavoidable work. A profile gave 12% to notices between loops and 15% to admitting steps.
Each loop told the eleven others of every step, awaited or not, and each step went through three queues by urgency and three futures.

The floor of a whole durable replay is its chain of commits: 0.32 million for 180 million requests of hot-row. At a bare commit of 0.32 ms that is 1.7 million requests a second.

## Method

`bench/replay` on an idle machine of 32 cores, on new nodes, with the builds in turn and three rounds. Figures are thousands of requests a second over the whole run, so
they include compiling. The host was busy in each table's first round. Machines of 8 cores were tried first, and were useless: one had 20% steal, and on another
the unchanged build ran 149 and on its neighbour 211.

## What each change gave

hot-row, 7 million requests, `--async-commit`, from dc4277a. The loops' time includes polling.

| Build | Rate | Loops' time, s | Kept |
|---|---|---|---|
| Before | 399, 469, 516 | 126, 115, 110 | |
| Progress in shared counters. A loop hears only of what it waits for. | 402, 492, 518 | 113, 97, 92 | yes |
| And a session's steps in a row while they finish at once, with no futures | 447, 509, 518 | 104, 93, 92 | yes |
| That, with a window of 16 steps a lane and not 64 | 480, 536, 552 | 105, 96, 93 | no: see below |
| That, with each loop remembering the ranks that it has seen | 494, 486, 509 | 98, 98, 95 | no |
| That, in arrival order | 487, 487, 460 | 99, 99, 104 | see below |

So shared counters saved about 15% of the loops' time, and the second change 0 to 8%. Neither moved the rate by more than the runs differ. The second is kept because it does less.

hot-row, 5 million requests, durable, from 25eefce, which has the faster engine:

| Build | Rate | Kept |
|---|---|---|
| Before | 358, 375, 392 | |
| A sixteenth as many of transactions' first reads in the shards' sample (601f726) | 375, 388, 370 | no |
| That, with a window of 16 | 377, 354, 370 | no |
| That, in arrival order | 394, 409, 398 | the order: yes |
| No sample at all, which is not safe to ship | 396, 412, 388 | no |

Arrival order also won on hot-write, with 2 million durable requests: 113, 149 and 153 against 94, 144 and 144. It lost up to 11% with `--async-commit`. Durable is the default, and
arrival order is 80 lines less, so it was chosen. The three queues are last in 381f9b1. `Deadlines` stays, to say which commits begin a sync at once.

The window of 16 gained 6% without syncs and nothing with them. It would also shorten the time that a row has to arrive from a distant shard, which was not measured.

## Wrong guesses

- We expected the loops' time to be the limit. It is not: twelve loops were busy about 55% of the time, polling included, and saving 15% of it changed no rate. The run waits on its
  chain of steps, each of which crosses threads and meets cold memory.
- We expected the [sample of shard reads](cache-hides-faults.md) to hold up each write of the hot row, since that write waits for thousands of first reads. The whole sample
  costs about 5% in a short run, where it is dense, and thinning its first reads won none of that back.
- Looking a predecessor up in the shared map was 5% of a profile on 8 cores. A table in each loop to avoid it gained nothing on 32.

## What is left

A durable replay is still over three times its floor on warm nodes, and no physical limit explains that. The median commit takes 0.6 ms, twice a bare one, and
[most of a run](durable-commit.md) lies between the chain's commits. Not built, in the order that we would try:

1. A trace of the real critical path, hop by hop. Every attempt so far guessed where it waits.
2. Let the sequencer finish a commit's step itself, which saves a hand-off before each successor.
3. Take agents' pages and results off the sequencer's loop, and batch the snapshots' tickets.
4. Run ready steps in batches by statement, so that their cache misses overlap.
