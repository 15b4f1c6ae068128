# PostgreSQL figures of earlier builds

All but the last section were measured at or before 7b40001. [The reference](../docs/reference/postgres-speed.md) has the current ones.
Unless a section says otherwise, each is the median of three runs with their range, on PostgreSQL 15 and one virtual machine of 32 AMD EPYC cores.

## Applications

`bench/postgres-job WORKLOAD --warm-up 8` runs the whole job on [an application](../docs/reference/workloads.md#applications): 64 sessions flat out, with syncs and row changes on.
It also takes a folder of pgbench scripts. With `--rate` or `--share` it paces the load, and adds a replay at production's pace. The host took time away in some of these runs, most in each column's worst.

| | `shop --seconds 30` | `depot --seconds 8` | `depot --share 0.5 --seconds 20` |
|---|---|---|---|
| Direct peak, requests a second | 82,800 (80,400 to 90,200) | 12,700 (10,500 to 13,000) | 10,900 (10,100 to 12,900) |
| Share of that while recording | 44% (38 to 47) | 77% (38 to 79) | 47% (39 to 51), as paced |
| Requests captured | 1,053,000 (933,000 to 1,264,000) | 79,000 (32,000 to 82,000) | 101,000 |
| `capture stop`, with about 6 s of fixed work | 11.9 s (11.1 to 13.9) | 6.7 s (6.7 to 7.0) | 6.9 s (6.3 to 7.8) |
| Critical path, of all steps | 2.0% | 11.5% (8.4 to 11.5) | 19.2% (17.9 to 20.2) |
| Replay, requests a second | 69,800 (55,900 to 70,900) | 4,500 (4,300 to 6,000) | 6,300 (6,100 to 6,600) |
| Replay, in windows | 0.56 (0.49 to 0.60) | 2.27 (0.67 to 2.28) | 0.81 (0.78 to 0.82) |
| [Limit](../docs/guides/reports.md#speed) | `database` | `graph` | `graph` |

Every replay was `consistent`, with nothing undecidable. Most of `depot`'s path is its `SKIP LOCKED` queue. With `--slices`, its replay command took 12 s in place of 19.
With `shop --rate 25000 --seconds 10`, p99 lateness is 53 ms (45 to 74).

The targets for `shop` are 65% while recording, 75,000 requests a second and 10 ms of lateness. Those for `depot` are 1.3 and 0.7 windows. All are missed.

## Recording

`bench/postgres-recording shop select-only tpcb-like --seconds 7` runs flat out, with syncs and row changes on. `shop` has 64 sessions on two gateways, and pgbench 32 on one.
These figures are from one run, and the host took time away from `shop`.

| Workload | Path | Requests a second | Server, µs each | Gateways, µs each |
|---|---|---|---|---|
| `shop` | Direct | 82,800 | 170 | |
| | Gateways | 47,000 | 191 | 80 |
| | Recording | 30,400 | 306 | 161 |
| `select-only` | Direct | 125,500 | 74 | |
| | Gateway | 95,300 | 75 | 63 |
| | Recording | 72,000 | 109 | 91 |
| `tpcb-like` | Direct | 77,100 | 117 | |
| | Gateway | 59,600 | 112 | 78 |
| | Recording | 48,700 | 156 | 116 |

So recording leaves 37%, 57% and 63% of the direct rate, and misses the targets of 65%, 75% and 72%. These clients wait for each answer, so the hop alone leaves 57%, 76% and 77%.
Half the machine is idle meanwhile. [The journal](recording-floor.md) has the rest.

`bench/postgres-recording hot-row --rate 25000 --clients 6000 --rows 2500` connects all sessions afresh for each row. Times are in ms, from one run.

| Path | p50 and p99 of the first 5 s | Of the next 5 s |
|---|---|---|
| Direct, on a cold server | 0.9, 187 | 0.65, 18.8 |
| Recording on cold gateways | 34, 279 | 1.15, 6.5 |
| Recording | 1.5, 27 | 1.02, 6.8 |
| Recording, and a recorder is killed after 5 s | 1.4, 38 | 0.92, 4.2 |
| Gateways that do not record | 0.9, 9.8 | 0.69, 2.4 |

Recording thus adds 2 to 4 ms to p99, and misses the target of 1 ms.

### Row changes

`bench/postgres rows --clients 16 --seconds 5 --rounds 5 --gateways 1` runs `tpcb-like` flat out through a recording gateway, with full-page writes off. The
figures are medians of five alternating runs, on a machine that other work kept overloaded, so the ranges are wide. Costs are for each transaction.

| Production | Transactions a second | Server's processor time in µs | Reprise's in µs | Bytes of WAL |
|---|---|---|---|---|
| `wal_level = replica` | 4,150 (2,906 to 4,996) | 834 (707 to 964) | 648 (520 to 976) | 392 (383 to 511) |
| `logical`, no row changes | 4,247 (2,517 to 4,424) | 797 (760 to 987) | 578 (572 to 718) | 501 (499 to 544) |
| `logical`, [row changes](../docs/reference/postgres-row-changes.md) | 3,674 (2,707 to 3,812) | 879 (839 to 1,118) | 629 (577 to 863) | 498 (495 to 529) |

By the medians, row changes add a tenth to the processor time and take 13% off the recording rate. The ranges overlap. `wal_level = logical` itself adds 28% to the WAL.

### Retries under SERIALIZABLE

`bench/postgres retries --clients 16 --rate 10000 --seconds 3 --levels serializable` runs transactions like TPC-C's, with about 600 new orders a run.

| Path | Retries of a new order | Its mean time in ms |
|---|---|---|
| Direct | 22 (13 to 34) | 4.6 |
| Gateway | 45 (35 to 88) | 11.2 |
| Gateway, recording | 76 (57 to 76) | 15.5 |

Retries follow a transaction's length, so recording about triples them. About half of that is the hop through the gateway.

### On saturated cores

`taskset -c 0-3 bench/postgres retries --clients 16 --rate 0 --seconds 3` fills four cores with the server, the clients and Reprise. The table counts completed new orders.

| Level | Direct | Gateway | Gateway, recording | Recording's share of direct |
|---|---|---|---|---|
| READ COMMITTED | 3,611 (3,297 to 3,700) | 1,722 (1,666 to 1,866) | 1,307 (1,193 to 1,334) | 36% |
| REPEATABLE READ | 3,613 (3,573 to 3,725) | 2,039 (2,024 to 2,047) | 1,406 (1,278 to 1,442) | 39% |
| SERIALIZABLE | 2,653 (2,638 to 2,859) | 1,448 (1,376 to 1,637) | 1,226 (1,106 to 1,226) | 46% |

Most of the loss is the hop through the gateway, and SERIALIZABLE loses no more than the other levels. It retried 42 times for 100 completions while recording, and 32 times directly.

## Replay

These are single flat-out replays of short captures, with every step traced. [The journal](test-gateway-loops.md#second-by-second) has more.

| Workload | Window | Requests a second | Windows | Target | Most of the loss |
|---|---|---|---|---|---|
| `shop`, 64 sessions | 18 s | 66,000 | 0.63 | 75,000 | New nodes' first two seconds. Then it makes 75,000 to 87,000. |
| `depot` at 5,900 a second | 10 s | 8,700 | 0.67 | 0.7 | |
| `depot` flat out | 8 s | 7,400 | 1.9 | 1.3 | Its queue's takes, which [get slower](queues-on-the-path.md) as a replay goes on |
| `hot-row`, 6,000 sessions | 13 s | 21,100 | 1.2 | | 7 s of logins. Then it makes up to 57,000. |

At `--speed 1` and 25,000 requests a second, the target for p99 lateness is 10 ms.

| Workload | p99 lateness |
|---|---|
| 10 s of `shop`, on new nodes | 92 ms (63 to 199), nearly all from the first two seconds |
| 8 s of it, replayed a second time, at b4a0cc3 | 2.3 ms |
| `hot-row`, 6,000 sessions that connect in the window, at b4a0cc3 | 217 ms |
| The same, with sessions that were open before it | 6.5 s, since the clock started before they had logged in |

At b4a0cc3, `contended` made 27,500 requests a second (26,900 to 28,300), about pgreplay's rate. The target is twice that. The rest of this section is from a build with one loop in each test gateway.

`bench/postgres-floor hot-row:1800000 --clients 600 --rows 2500` prints a flat-out replay's time over its floor. That is the larger of the plan's longest path at a lone client's
latencies, and the test server's processor time over its cores. These runs shared 8 cores with the server, with `fsync` on, on busy hosts.

| Workload | Requests | First replay over its floor | Second | [Limit](../docs/guides/reports.md#speed) |
|---|---|---|---|---|
| `hot-row`, two runs | 1,772,000 | 1.85 and 1.89 | | `replayer` |
| `light`, prepared | 450,000 | 3.0 (2.9 to 3.2) | 2.3 (2.2 to 2.3) | `database` |
| `tpcb` | 109,000 | 3.8 (3.8 to 3.9) | 2.5 (2.5 to 2.6) | `graph` |

That misses the target of 1.3. On `hot-row`, Reprise takes about four tenths as much processor time as the server. [The journal](postgres-replay-floor.md) has the rest, and [a comparison with pgreplay](earlier-figures.md#postgresql-against-pgreplay).

## Slow reports

`bench/postgres-reports` records 20 s of 300 updates a second beside three overlapping reports of 3 s. At speed 1 the replay took 20.9 s, and 99% of
its requests were under 12 ms behind schedule (target 50 ms). That is one run, on a busy machine.

### TPC-C

BenchBase's TPC-C, which is not in the repository, ran unthrottled for 10 s with 10 warehouses and 100 terminals through one gateway, with `fsync` off. Each capture was replayed
twice with `--speed max`. Other work kept the machine's load at 40 to 55, so the rates are rough. No replay had a mismatch, and only BenchBase's 17 queries of the catalog and statistics were undecidable.

| Level | Build | Requests | Critical path | First and second replay, as a multiple of production's rate |
|---|---|---|---|---|
| READ COMMITTED | 9f783ff | 587,000 | 2.6% | 0.54 and 1.13 |
| SERIALIZABLE | 9f783ff | 628,000 | 2.0% | 1.04 and 1.01 |

That meets the target for the critical path, under 3%. One replay in four missed the target of production's rate.

## What clients wait for a start and a stop

`bench/postgres pause --clients 6000 --seconds 6` sends 25,000 requests a second through two gateways on a quiet machine, and starts a capture. It times whole
transactions, from when they were due. Before the command their p99 was 5 to 6 ms.

| p99 from the command until 6 s after its end | p99 of the worst second | Longest | `capture start` took |
|---|---|---|---|
| 37 ms (20 to 44) | 61 ms (35 to 73) | 94 ms (65 to 101) | 11.7 s (11.3 to 12.1) |

That meets the target, a p99 of 50 ms. Single seconds can exceed it.

`bench/postgres-locks PRODUCTION TEST` truncates a table every 20 ms beside one of 3 million rows, and pauses each command three times for 2 s. In two runs on a
loaded machine, the client's longest wait was 263 ms during the start and 26 ms during the stop.

## How long a start and a stop take

`bench/postgres-job shop --seconds 85 --warm-up 0 --no-replay` captures 3.8 million requests (3.3 to 3.9).

| Stage | Time | Of which |
|---|---|---|
| `capture start` | 4.4 s (4.3 to 4.5) | |
| `capture stop` | 19.0 s (18.9 to 19.4) | About 6 s come before the ordering. That then takes 2.9 s a million, on 10 cores. |
| `plan` | 7.1 s (6.9 to 7.1) | |

One thread stamps every request, in 2.6 s a million. So by extrapolation 180 million take over 9 minutes to stop, and the plan comes on top. That misses the goal of 3 minutes for both.
A stop that is killed keeps its digests, its stored blocks and a finished order. If it had not finished ordering, the next one orders from the first block again.

Each recorder holds about 75 bytes a request of raw streams until the stop ends, and 67 of the capture with its row changes.

`--pooled 25000 --clients 32 --rate 1500 --seconds 100` puts 25,000 clients behind PgBouncer in transaction mode. Its 321,000 requests replayed as `consistent`, with none undecidable, in one run.

### A stop's memory

`--heaps SECONDS` samples live heaps. These are the largest samples in MiB, from one run each of `shop` with 32 sessions on 4 cores.

| Stage | Process | 118,000 requests | 1.6 million |
|---|---|---|---|
| recording | gateway | 14 | 15 |
| recording | recorder | 10 | 11 |
| stop | command | 128 | 141 |
| replay | command | 25 | 25 |
| replay | agent | 14 | 15 |
| replay | test gateway | 42 | 66 |

A command may take 40% of its machine's memory. A stop keeps its large indexes of row changes in temporary files.

Without row changes, the written rows that have generated values lie in a temporary file, at about 150 bytes each. One table's, up to 2 million, pass through the heap.
Each [shape](../docs/internals/postgres-ordering.md#what-a-statement-touches) is parsed once, in about 0.5 ms. Literals that vary in named statements, or beside parameters, make a shape each.

## The base

`bench/postgres-base PRODUCTION TEST` times the commands that read or load every row. These runs used PostgreSQL 15 with `fsync = off`, on 32 cores that other work
kept at a load of 30 to 70, so a quiet machine should gain more. Times are in seconds, and include a few of fixed work. The replay has one request, and digests the database twice.

| Base | `capture start` | `capture stop` | `restore` | `replay --no-restore` |
|---|---|---|---|---|
| One table and its key, 1.75 GB | 10.4, 11.6 | 6.5, 6.7 | 13.0, 12.8 | 6.7, 7.2 |
| The same, with eight [connections](../docs/reference/postgres-production.md#connections) to production | 8.5, 8.0 | 5.3, 4.4 | 12.1, 12.2 | 8.1, 6.3 |
| `--partitions 5000`, with `max_locks_per_transaction = 256` | 21 | 6 | 54 | 15 |

A start copies about 160 MB/s by default and 210 MB/s with eight connections, and a restore loads 135 MB/s. The target of 360 MB/s on a base of 20 GB is missed here, and no base of that size
was run. By extrapolation from these rates, 1 TB takes under two hours to start and about two to restore.

Most of the restore of 5,000 partitions is the server attaching them, which takes time with the square of their number. With the default
`max_locks_per_transaction`, all four commands succeed too.

## Short captures at b060718 and a14b607

`bench/postgres-job WORKLOAD --warm-up 8`, with the two builds in turn. Every replay was the first on new nodes, and `consistent` with nothing undecidable.

| | `shop --seconds 15` | The same at a14b607 | `depot --seconds 8` |
|---|---|---|---|
| Direct, requests a second | 90,600 (86,800 to 105,800) | 100,600 (79,000 to 108,700) | 11,000 (10,900 to 12,000) |
| Recording, requests a second | 37,900 (35,400 to 42,900) | 29,700 (29,100 to 35,700) | 13,200 (10,800 to 13,800) |
| Recording's share of direct | 41% (41 to 42) | 33% (30 to 37) | 110% (98 to 127) |
| Requests captured | 569,000 (532,000 to 644,000) | 446,000 (437,000 to 536,000) | 106,000 (87,000 to 111,000) |
| `capture stop` | 8.4 s (8.4 to 9.2) | 28.0 s (24.8 to 28.9) | 7.6 s (7.0 to 7.7) |
| `plan` | 4.5 s (4.4 to 4.6) | 4.5 s (4.0 to 4.6) | 3.0 s (2.9 to 3.1) |
| Critical path, of all steps | 2.0% (1.9 to 2.0) | 16.4% (16.2 to 16.6) | 7.2% (7.1 to 7.3) |
| Replay, requests a second | 65,600 (65,300 to 73,300) | 8,100 (7,900 to 9,200) | 4,900 (4,800 to 5,400) |
| Replay, in windows | 0.58 (0.54 to 0.59) | 3.77 (3.60 to 3.90) | 2.47 (2.26 to 2.82) |
| [Limit](../docs/guides/reports.md#speed) | `database` | `graph` | `graph` |
| Time to verdict: stop, plan, restore and replay | 31.6 s (31.5 to 32.0) | 95.9 s (93.0 to 98.7) | 37.9 s (36.7 to 41.4) |

With `shop --rate 25000 --seconds 10 --warm-up 0`, b060718 had a p99 lateness of 2.3 ms (2.1 to 2.5) on warm nodes.
