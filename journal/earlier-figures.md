# Figures of earlier designs

These stood in the manual until the code that they measured was replaced. They are kept as they were written.

## 180 million requests

```sh
reprise up
reprise generate peak --workload hot-row --requests 180000000 --seed 7    # 7 to 16 minutes
reprise plan peak
reprise replay peak --speed max
```

Each ran once on commit 776fc70, with `tools/plan-cost`. That code replayed in the test gateways, and today's has not been run whole at this size. The brackets hold the runs of earlier builds, which are as fast when they take turns. hot-table met a host at half its usual speed,
which also took 16 minutes to generate it. The next three sections are from code that is older still.

| | Target | hot-row | hot-table | hot-write | |
|---|---|---|---|---|---|
| Plan, s | 60 | 39 (26, 39) | 67 (28) | 34 (19, 24) | met, but **missed** in that run |
| Its memory, recorders included | 16 GB | 13.3 GiB | 13.2 GiB | 12.8 GiB | met |
| Restore of 10 million rows, with the report | 30 s | 8 s | 11 s | 8 s | met |
| Replay, s | 600, 1,200 and 1,200 | 470 (403, 479) | 944 (454) | 699 (586, 816) | met |
| Requests/s | | 383,000 | 191,000 | 257,000 | |
| Edges | | 262 million | 368 million | 271 million | |
| Critical path, in requests | | 1.71 million | 3.37 million | 5.77 million | |

So the three have their verdicts 9 to 17 minutes after the capture is sealed.

A replay's rate and memory stay level. Between the first and the sixth minute of hot-row, the test gateways went from 4.6 to 4.7 GiB
together, and the test store stayed at 8.3 GiB.

## Replay against its bounds

| | Target | Measured | |
|---|---|---|---|
| Time over that of `--unordered`, hot-row at full size | 1.5 | 1.6: 342 s against 215 s, on one build | **missed** |
| The same for hot-table and hot-write | 1.5 | `--unordered` was not run; hot-row's time suggests 2 or more | **missed** |
| Against `--objects table`: hot-row, hot-table | 3 times | 6 and 7 times | met |
| Against `--objects database` | 5 times | 16 and 11 times | met |

The last two rows are from the first release, with `bench/replay WORKLOAD 5000000`.

[journal/critical-path-steps.md](critical-path-steps.md) has the profile.

## Replay at production's pace

`bench/replay hot-row 3750000 --replay "--speed 1"` runs for 150 s on nodes that have just started. The figures are p99, p99.9 and the
longest, from one run each. Today's code is [later on cold nodes](../docs/reference/performance.md#losing-a-node). The medians are 1 µs, so there is no drift.

| | From ready to sent (target: p99 under 2 ms) | Behind schedule (p99 under 10 ms) |
|---|---|---|
| No fault | 0.33, 5.2 and 45 ms | 5.7, 164 and 287 ms |
| An agent killed after 75 s | 0.30, 4.6 and 32 ms | 5.8, 194 and 287 ms |

## Slices on more and fewer machines

The next tables are for hot-row at 9f783ff, where 16 machines took 123 s from the first slice on, against 89 s above. The plan was built beforehand, except on 32 machines, where it
was ready before the restores were. Times include the restores.

| Test databases | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Seconds | 1,570, extrapolated from 56 slices | 761 | 401 | 241 | 147 | 101 |
| Share of linear | | 103% | 98% | 81% | 67% | 48% |
| The same, from the first slice on | | 105% | 104% | 88% | 78% | 63% |

So the target of 70% at 16 is **missed**. The limit is the time that more machines do not shorten: about 24 s before the first slice, the slow
first slice, and the idle end. On 32 machines these are almost half of the run.

| On 16 machines | Target | Measured | |
|---|---|---|---|
| One destroyed after 68 s | at most 25% longer | 144 s, against 147 s with no fault | met |
| One stopped for 90 ms of every 100, after 70 s | at most 25% longer | 143 s | met |
| 510 agents on 15 machines, with one killed or paused every 10 s on each | no stall over 2 s | 1.1 s, in a run of 181 s | met |
| `--from 178000000 --until 179000000` on one database, at 32f8580 | 30 s | 29.5 s: 10 for the cuts, 10 for the restore and 8 for the replay | met, narrowly |
| hot-row with `--sessions 60000 --rate 250000`, at 32f8580: 45 and 135 million requests in 32 and 96 slices | time linear | 51 and 101 s from seal to report. After a database's first slice, each takes about 9 s in both. | met at these sizes |
| A test store's peak memory in those two runs, as the median | flat | 8.9 and 10.3 GiB. Agents stay under 0.8 GiB, and the largest planner grows from 2.8 to 5.2. | not shown: it rises 15% |

The cost of a lost machine, which should be about 5%, is smaller than the difference between runs. [journal/many-test-databases.md](many-test-databases.md) has the rest.

## PostgreSQL against pgreplay

At 69c59b6, against Debian's pgreplay, with `fsync` on. `bench/postgres replay read-only:400000 light:400000 contended:64000 --rounds 1` replays that many statements of 64 clients flat
out, with Reprise's defaults. The last two rows are from slightly earlier code, with `read-only:64000 tpcb:64000 --patience 6`. Both tools get the same pgbench script and seeds, in the simple protocol, on one test server.
Reprise's time leaves out planning, the restore and the digests of the rows, and pgreplay's leaves out parsing its log. Every
Reprise run compared each read and was `consistent`. A *first* replay is one on newly started nodes.

| Statements a second | Statements | pgreplay | Reprise | Ratio |
|---|---|---|---|---|
| Read-only | 400,000, first | 32,400 (31,100 to 34,700) | 128,900 (124,100 to 132,600) | 4.0 |
| `light`: half writes, on 100,000 rows | 400,000 | 24,600 (22,000 to 25,100) | 61,400 (59,500 to 64,900) | 2.5 |
| `contended`: half writes, on 20 rows | 64,000 | 19,900 (19,900 to 21,700) | 18,100 (18,100 to 19,000) | 0.9 |
| Read-only | 64,000, first | 30,900 (29,800 to 31,200) | 42,600 (38,800 to 44,800) | 1.4 |
| `tpcb`: transactions like TPC-B's | 64,000 | does not finish | 31,600 (31,000 to 32,200) | |

A small first replay misses twice pgreplay's speed, because it pays about a second for warming up. So does `light` on 8 cores, where the
server is the limit: the ratio there is about 1.3.

On 20 rows, 67 to 69% of pgreplay's 32,000 reads were wrong, and none of Reprise's. On `tpcb`, none of Reprise's 9,088
were. They are counted from the servers' logs, in the same way for both tools, and on those two workloads only. On `tpcb` pgreplay was
stopped after 6 s, and after 20 s on another machine, so it has no share of wrong reads.

## TPC-C at 69c59b6

| Level | Build | Requests | Critical path | First and second replay, as a multiple of production's rate |
|---|---|---|---|---|
| READ COMMITTED | 69c59b6 | 264,000 | 12.3% | 0.31 and 0.48 |
| SERIALIZABLE | 69c59b6 | 685,000 | 14.2% | 0.17 and 0.27 |

## A PostgreSQL base

"Now" is release 4776682.

| Base | Build | `capture start` | `capture stop` | `restore` | `replay --no-restore` |
|---|---|---|---|---|---|
| One table and its key, 1.75 GB | Commit 69c59b6 | 20.2, 18.9 | 4.9, 5.3 | 21.2, 21.0 | 11.6, 9.3 |
| | Now | 10.4, 11.6 | 6.5, 6.7 | 13.0, 12.8 | 6.7, 7.2 |
| | Now, with eight [connections](../docs/reference/postgres-production.md#connections) to production | 8.5, 8.0 | 5.3, 4.4 | 12.1, 12.2 | 8.1, 6.3 |
| `--partitions 5000`, with `max_locks_per_transaction = 256` | Commit 69c59b6 | 94 | 31 | 95 | 64 |
| | Now | 21 | 6 | 54 | 15 |

## The check from outside

These figures are from work that commit eaa99d0 holds, in three runs of about ten minutes. No promise was broken.

| | The store: `lists` and `modes` | PostgreSQL 15 to 18: `lists` |
|---|---|---|
| Machines | 4 virtual machines of 4 AMD EPYC cores, with TLS. Each voter of a store had its own. | One busy machine of 32 cores |
| Nodes' faults | 119 kills, 73 pauses, and 25 old, empty or damaged disks | 65 kills, 117 pauses, and 9 old or empty disks |
| Machines' faults | 7 power losses, 3 of them on all voters and recorders at once. 2 partitions, 86 jumps of a clock and 6 full disks. | None |
| Confirmed commits | 34,523, and none lost | 66,772, and none lost |
| Complete captures | 3, with 55,297 requests matched to what clients sent | 3, with 134,288 |
| Gaps | None | 2, both staged and both refused |
| Clean replays, all `consistent` | 4 whole, 1 sliced and 1 stretch. 3 of them had `--async-commit`. | 3 whole |
| Mismatches of planted bugs, each reported once and with a path | 4,631, in 4 runs | 918, in 2 runs |
| A lost agent's longest stall, in one replay | 0.20 s | 1.16 s |

Under overlapping faults, on machines that each restarted about ten nodes at once, the store took no commit for up to 49 s, and a replay stood still for up to 68 s.

These runs did not cover PostgreSQL's slices, row changes, mending or control server, nor torn writes, large rows or the other jobs.

## One test database, on a busy host

"Now" is work that commit eaa99d0 holds.

These are three alternating runs of `bench/replay WORKLOAD REQUESTS` on newly started nodes, so they include the time in which the nodes compile their code. Nothing else ran
on the machine, but its host was busy. A bare commit took 0.29 to 0.39 ms. The [floor](../docs/reference/store-replay.md#how-near-a-replay-is-to-its-floor) is given for 0.35 ms.

| Thousand requests/s | Release 4776682 | Now | For 180 million, **extrapolated** | Floor | Target |
|---|---|---|---|---|---|
| hot-row, 6 million | 181, 211, 196 | 269, 231, 297 | 11 min | 1.9 min | 1.3 times the floor: **missed** |
| The same with `--async-commit` | 453, 389, 425 | 448, 385, 423 | 7 min | | 1 min: **missed** |
| hot-write, 2 million | 114, 107, 123 | 133, 110, 120 | 25 min | 6.4 min | 1.3 times the floor: **missed** |

So hot-row is about 1.4 times as fast as in the last release, and the other two are unchanged. Each takes 15 to 35% less processor time in the replay loops. On a quieter host,
5 million requests of hot-row ran at 394,000 to 409,000 a second. hot-table has not been timed on this release. On three machines, hot-write with small tables takes
1.4 times its floor. [journal/gate-loops.md](gate-loops.md) and [journal/durable-commit.md](durable-commit.md) say where the time goes.

## Slices on 16 machines at 32f8580

The machines had 8 cores and were about 1 ms apart, with syncs of 0.1 to 0.4 ms.

| From the seal to the report, on 16 machines, at 32f8580 | Target | Plan ready | First slice begins | Report | |
|---|---|---|---|---|---|
| hot-row | 120 s | 18 s | 27 s | 117 s | met, by less than runs differ |
| hot-table | 120 s | 22 s | 29 s | 161 s | **missed** |
| hot-write | 120 s | 25 s | 25 s | 188 s | **missed** |

hot-table and hot-write have critical paths two and three times as long as hot-row's, and a database replays them at about 110,000 and 90,000 requests
a second, against 170,000. The first slice waits for the search for the cuts and for the restores, which run beside the planning. It then takes 5 to 8 s longer than later ones,
while the nodes compile their code. In the last 10 s some databases have nothing left to do.
