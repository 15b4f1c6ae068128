# What limits a replay

This is the first release. [critical-path-steps.md](critical-path-steps.md) found why these runs were so noisy, and overturns "a fifth gateway adds nothing".

All figures are from otherwise idle 32-core VMs (AMD EPYC, one virtual disk), by `bench/replay`, one run each. The VMs'
hosts had other tenants, and like runs on different VMs differed by about 15%. *Warm* is the median second of a run's later
half. Every node starts cold, which costs a run about 5 s.

## The collector and the gateways

With two gateways both loops were full. hot-row, 4 million requests, at 667f412:

| Gateways | Gateways' and store nodes' JVM | Requests/s | Warm |
|---|---|---|---|
| 2 | ZGC | 87,000 | 64,000 |
| 4 | ZGC | 144,000 | 124,000 |
| 4 | ZGC, huge pages, 1 GiB initial heap | 111,000 | 92,000 |
| 2 | G1, 512 MiB young, compact headers, huge pages | 171,000 | 218,000 |
| **4** | **the same** | **203,000** | **264,000** |
| 5 | the same | 199,000 | 253,000 |

Under ZGC a run got slower as it went on. We did not find out why, nor separate the four changes of the G1 rows. The price is
pauses: the longest wait from ready to sent is 60 to 120 ms, though it was 77 to 89 ms under ZGC too.

## What did not help

A gateway's profile is flat. On a crowded machine 42% was system calls (sends 17%, yields 12%), and no Java method had more than
6%. A fifth gateway adds nothing, so the rest is the time that a step of the critical path takes.

A write and sync takes 106 µs alone, and about 200 µs when three voters share the disk. `O_DSYNC` and `O_DIRECT` change neither.
So the first guess was to spare the third disk. These are warm rates with 5,000 rows a table, on two VMs, the second of them noisier:

| Change | Commit | hot-row | hot-write |
|---|---|---|---|
| None | | 229,000 | 116,000 |
| One follower gets the log every 2 ms | f776590 | not timed | 98,000 |
| That, with the parallel collector | | 217,000 | 93,000 |
| *Second VM:* loops poll for 5 ms and never rest | 65ccc90 | 193,000 | 88,000 |
| That, and disk threads poll for work | 65ccc90 | 215,000 | 95,000 |
| That, and a flush after each read, and steps admitted 16 at a time | 65ccc90 | 202,000 | 91,000 |
| Loops and disk threads poll, with 2 gateways | 65ccc90 | not timed | 109,000 |

The second VM has no run without a change, so it shows only that none of these is a large gain. bf09fee removes them all.

## Where it stands

At 5768b67, with 5 million requests and the reference base. Every whole ordered run was consistent in one attempt.

| | hot-row | hot-table | hot-write |
|---|---|---|---|
| Seconds | 24.6 | 38.5 | 50.1 |
| Requests/s | 204,000 | 130,000 | 100,000 |
| Warm | 256,000 | 149,000 | 112,000 |
| Target | 300,000 | 150,000 | 150,000 |
| Warm time for a step of the critical path | 410 µs | 360 µs | 280 µs |
| `baseline`, requests/s | not timed | not timed | 88,000 |
| `--unordered`, requests/s (warm) | 393,000 (569,000) | not timed | not timed |
| `--objects table`, warm, first 500,000 requests | 41,000 | 21,000 | not timed |
| `--objects database`, the same | 16,000 | 13,000 | not timed |

Rows are 6 and 7 times as fast as tables, and 16 and 11 times as fast as one object.

All three rates miss their targets, and hot-row takes 1.9 times its unordered time. With coarse objects the system is nearly idle, and
a step still takes 380 to 450 µs, though more of those steps are commits. That points at the store's commit, not at queues in the
gate. Next we would time a commit's parts, and give each voter a disk of its own.

## At production's pace

The first 90 s of hot-row from cold, with both clusters on one VM at the same time. Times are p50, p99, p99.9 and the longest.

| | From ready to sent | Behind schedule |
|---|---|---|
| No fault | 3 µs, 4.6 ms, 21 ms, 187 ms | 3 µs, 1.09 s, 1.22 s, 1.35 s |
| An agent killed after 45 s | 4 µs, 5.3 ms, 28 ms, 148 ms | 4 µs, 1.28 s, 1.47 s, 1.61 s |

Both p99 targets (2 ms and 10 ms) are missed. The median shows that there is no drift. The likely cause is the first seconds, in which
uncompiled code cannot make 25,000 requests a second: they are several percent of 90 s, and would be under 0.1% of two hours. A later run bears
that out: on nodes that had first replayed 4 million requests, 150 s at speed 1 had p99s of 87 µs and 143 µs.

## The full size

hot-row, 180 million requests, seed 7, on a machine that other work shared.

| Commit | What happened |
|---|---|
| 667f412, then a build with G1 | At load averages of 30 to 90 it made 75,000 to 190,000 requests/s. At 58 million the command was killed and the whole cluster restarted on the newer build. `--resume` was under way again within 20 s, and the run was consistent after 1,637 s in all. |
| f7cbad1 | 601 s in one attempt, consistent, with a longest stall of 513 ms. It made 238,000 a second at load 43, and 370,000 to 379,000 once the load fell to 23, most of which was its own. |

So the 5-million runs understate the warm rate by a third, and an idle machine would probably meet the ten minutes. That was not run.
The plan had the same digest from builds an hour apart with other heaps. Its peak memory was 16.3, 15.4 and 12.1 GiB with 14, 12 and 8 GiB of
planner heap, and its time 37, 79 (hot-write) and 47 s at load averages of 30, 100 and 55.

500 agents on an overloaded machine showed 808 takeovers for 70 faults. Reading the code then showed that when a lost gateway makes every
agent rest, all lanes went to the one whose rest ended first. They are now spread.

## All three workloads on an idle machine

At a96d4ec, 180 million requests took 403 s for hot-row, 454 s for hot-table and 586 s for hot-write. The last two had only been run on 12 cores of a busy machine, in 858 and
1,067 s, so that gain is the machine's and not the code's. Hot-row had taken 342 and 384 s on earlier builds. Whether 403 s is noise or a loss was not found out: like runs differ by about 15%.
