# Bringing a durable commit to its floor

## Problem

A whole replay cannot be faster than the commits on its plan's longest chain, times a *bare commit*: one block on two disks of three, with no other work.
`bench/roofline` measures both. A model said that starting a sync as soon as the last has ended costs twice that floor, because a critical commit waits out the
sync under way. It said that overlapped syncs would remove this if the disk overlaps them, and that rounds would once a request is cheap.

**Outcome: no other design of the log won, so the log is unchanged.** Only the sequencer's own work got cheaper. The designs are all in 15c4177, whose class
`Trial` says how to choose one. They are fit for timing only: its overlapped syncs are not ordered against truncation.

All figures are from virtual machines of 8 AMD EPYC cores, with ext4 on a virtual disk that has a write-back cache. Their hosts were shared. Every machine showed some steal, and
equal runs differ by 10 to 20%, so a gain below about 10% cannot be seen here. Nothing was timed on 32 cores, or on a disk with several queues.

## The disk does not overlap syncs

A small C++ loop wrote into blocks that were already written, and synced, from several threads. These are mean microseconds, from one run of 0.2 s each.

| Syncs in flight on one file | 1 | 2 | 3 |
|---|---|---|---|
| `fdatasync`, the same page | 134 | 223 | 312 |
| `fdatasync`, a page each | 112 | 184 | 265 |
| `O_DIRECT` and `O_DSYNC` | 161 | 229 | 309 |
| `O_DIRECT` and `fdatasync` | 164 | 246 | 334 |
| `fdatasync`, the same page, in three files at once, as with three voters | 271 | 450 | 653 |
| `O_DIRECT` and `O_DSYNC`, in three files at once | 256 | 371 | 440 |

A second sync adds two thirds of the first to both. Direct writes are no faster with one in flight. So we built no format of whole blocks.

## The log alone is at the bare commit

`LogBenchmark` runs a chain of commits through three real voters with three readers, on one machine. The bare commit on that machine took 240 to 450 µs in the minutes before, and mostly 300 to 380.
These are the median and range of five alternating runs, in microseconds.

| Design | Alone | Beside an entry each millisecond |
|---|---|---|
| Unchanged | 284 (247 to 324) | 314 (279 to 370) |
| Two syncs in flight | 272 (221 to 387) | 345 (256 to 538) |
| The follower whose answer was not needed is sent entries only every 5 ms | 299 (261 to 386) | 344 (265 to 449) |
| Shards are sent entries at most once a millisecond | 325 (248 to 353) | 388 (311 to 565) |
| Zeros ahead are written page by page, so that the kernel's pages stay small | 262 (247 to 387) | 288 (268 to 491) |
| Syncs on the loop, which saves two hand-offs in each voter | 384 (376 to 407) | 407 (380 to 479) |

On another machine, later and with more steal, the unchanged log took 470 to 980 µs alone. We did not measure the bare commit beside that run.

So on a quiet machine the hand-offs, the copies and the file's growth together cost too little to see, while threads can poll. We did not time those one by one.
Syncing on the loop loses, probably because the sequencer then cannot take a follower's answer or another entry meanwhile.

## In a replay

The designs took turns on warm nodes, one replay each. The workload is 80,000 requests of hot-write with `--tables 2 --rows 100 --sessions 100 --rate 5000`, whose
chain has 2,231 commits and a floor of about 0.75 s. Each row compares runs of one series, and leaves out its first turn, in which the code is cold. Figures are seconds.

| Design | Unchanged | With it |
|---|---|---|
| Two syncs in flight | 2.45, 2.25, 1.93, 2.45 | 2.68, 1.96, 2.12, 2.25 |
| One entry in flight, and the next once it is confirmed | the same | 2.98, 1.74, 2.40, 2.17 |
| Shards get an entry 0.5 ms late, with those after it | the same | 2.45, 2.28, 2.27, 2.24 |
| No commit waits for `Batcher`'s timer | 2.43, 2.48, 2.30, 2.45 | 2.47, 2.47, 1.96, 2.16 |
| Zeros written page by page | the same | 2.45, 2.29, 2.41, 2.19 |
| Syncs on the loop | the same | 2.94, 2.80, 2.44, 2.73 |
| Disk threads do not poll | the same | 2.44, 2.30, 2.65, 2.43 |
| No loop polls | 2.49, 2.08, 2.03, 1.92 | 3.14, 2.88, 2.73 |
| No sample of reads goes to the shards (only to see its cost) | the same | 2.08, 2.05, 2.02 |
| Rounds: one entry in flight, sent once every replay loop has been idle for 5 µs | 2.33, 1.97, 2.35, 2.08 | 2.18, 2.43, 2.34 |
| The same, idle for 40 µs | the same | 2.52, 2.53, 2.33 |
| The third voter rests for 5 ms (median and range of ten) | 2.24 (1.80 to 2.47) | 2.14 (1.92 to 2.59) |
| Shards get entries at most once a millisecond (of eight, and seven) | 2.59 (2.19 to 3.68) | 2.65 (2.52 to 3.10) |
| Both (of nine) | 2.20 (1.92 to 2.63) | 2.30 (2.04 to 2.60) |

Rounds do what the model says to the log: 4,200 entries become 2,700 to 3,100, and an entry takes about 420 µs in place of 500. But a critical commit then waits for the
loops in place of the disk, and the run is no faster. With `--tables 40 --rows 2000` and 400,000 requests, rounds took 7.7, 7.1 and 6.4 s against 6.7, 6.6 and 6.1.

On three machines, the bare commit took 1.4 to 2.2 ms. With 120,000 requests on those 40 tables, the chain has 856 commits.

| Design | Seconds | An entry, in ms |
|---|---|---|
| Unchanged | 3.71, 4.12, 3.50 | 1.95, 2.15, 1.93 |
| Two syncs in flight | 3.77, 3.45 | 2.09, 1.86 |
| The third voter gets entries 1 ms late | 3.93, 3.25 | 2.14, 1.81 |
| Shards get entries 1 ms late | 3.76, 4.34, 3.49 | 1.78, 2.12, 1.78 |
| No commit waits for the timer | 3.74, 3.73 | 2.05, 1.96 |
| At most two entries in flight | 4.04, 3.66 | 2.04, 1.93 |

A series with rounds on three machines had too much steal to keep.

## The sequencer's own time

`SequencerBenchmark` decides and encodes commits of two rows, each with three snapshots' tickets. A profile put the time in cache misses and in the collector:
`Conflicts` kept an object for each row in linked maps, and `RunAhead` a tree node for each commit. These are microseconds a commit, as the median and range of nine rounds in three alternating processes.

| Change | Before | After |
|---|---|---|
| Rows' last commits in flat arrays (`LastWrites`), alone | 4.3 (3.7 to 6.2) | 3.1 (2.4 to 4.2) |
| `RunAhead` in pages of positions, alone | the same | 4.0 (3.5 to 4.2) |
| `RecentBytes` in two short lists, alone | the same | 4.5 (3.5 to 5.5) |
| All three (956b230), in a later series | 4.0 (3.3 to 5.1) | 1.9 (1.4 to 2.3) |

The last two changes show no clear gain alone, and stay because together the gain is larger than the first's. 200,000 commits a second allow 5 µs each.
The benchmark leaves out the row cache, the futures and the feeds. In a profile of commit-storm, deciding and the row cache were about half of what the sequencer's loop spent on
taking requests, flushing and confirming. No replay on 8 cores came near that rate, so it is not shown end to end.

`ConflictsTest` checks the table against a model. A mutant that drops needed rows only when a table grows fails that test, and passed 100 simulations, whose tables are small.
The simulation catches `forgotten-conflict`, which drops them at each collection.

## Where a replay stands

At 6d102a2, `bench/roofline hot-write 3000000 --rounds 4 --generate="--tables 100 --rows 10000"` on two machines gave 4.6 and 5.0 times the floor on new nodes, and 3.5 to 4.5 on
warm ones. Of a warm run's 22 to 27 s, 5 to 8 are the floor, 2 to 4 are entries slower than the bare commit, and 14 to 17 lie between the chain's commits. There are 2.7 entries
for each commit on the chain, so the log is seldom idle, and the store's threads use about six of the eight cores, polling included. We did not split those 14 to 17 s further.

On three machines, 1.5 million requests on 40 tables took 40 and 38 s, which was 1.0 and 1.4 times the floor. The first ratio only shows a slow measurement of the bare
commit, 3.7 ms against 2.5 ms, on machines with steal. An entry took 2.8 and 2.6 ms.

## Wrong guesses

- We expected a resting third voter to save a third of a shared disk's time. The first two syncs probably end as early whether or not a third queues behind them.
  One series seemed to gain a tenth from it together with paced shards. A series of only that pair did not repeat it. On 40 tables the pair took 5.4 to 5.7 s against 5.0 to 7.4, which may be a small gain.
- We expected the sampled reads from shards to hold up each link of the chain. Without them these runs were no faster.
- The first runs used a new cluster for each design. They timed the compiler: a first replay takes about three times as long as the fifth.
- `bench/roofline` first took the log's share from the median `COMMIT`, which often wrote nothing. It now reads the sequencer's own counters.

## Not built

A follower already starts its sync before it applies its ledger, so we left that order. The shards already get an entry in the same flush as the turn that answers its
commits, and the answers cross to their loops before that flush.
