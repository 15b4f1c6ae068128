# PostgreSQL figures up to 48cd55a3

[The reference](../docs/reference/postgres-speed.md) has the current ones.
Servers, clients and Reprise shared one otherwise idle virtual machine of 32 AMD EPYC cores (family 25, model 1) and 128 GiB, with PostgreSQL 15, and with syncs and row changes on.
Unless a section says otherwise, a figure is the median of three runs of 48062bf, with their range in brackets. The release's later fixes were timed only where a later commit is named.
[The journal](postgres-targets.md) sets each target against its floor.

## Applications

`bench/postgres-job WORKLOAD --chains` runs the whole job on [an application](../docs/reference/workloads.md#applications), with 64 sessions flat out. It measures the direct rate before and after the capture, and takes the better.
The replay is the first on new nodes. All were `consistent`, with nothing undecidable. The host disturbed one run of e1a1dcfd. The journal has each run of [e1a1dcfd](costs-of-checked-reads.md#postgresql) and of [9f3ab9e6](costs-of-pooler-and-restore-fixes.md#depot).
At 0e99f927, one replay of `depot` was `inconclusive`, with 1 of 120,110 requests undecidable. Its cause is unknown.

| | `shop --seconds 60 --warm-up 8 --direct 10` | `shop --seconds 30 --warm-up 5 --direct 3` | `depot --seconds 8 --warm-up 5 --direct 4` |
|---|---|---|---|
| Build | 48062bf | e1a1dcfd | 9f3ab9e6 |
| Direct, requests a second | 96,200 (92,200 to 96,800) | 83,500 (64,800 to 87,100) | 12,200 (12,000 to 15,400) |
| Recording's share of that | 42% (42 to 43) | 45% (45 to 46) | 93% (74 to 112) |
| Requests captured | 2,459,000 (2,311,000 to 2,500,000) | 1,136,000 (890,000 to 1,180,000) | 92,000 (91,000 to 108,000) |
| `capture start` | | 4.7 s (4.6 to 4.7) | 4.8 s (4.6 to 5.4) |
| `capture stop` | 14.4 s (13.4 to 16.7) | 11.1 s (10.9 to 15.2) | 9.2 s (8.2 to 9.5) |
| `plan` | 5.9 s (5.6 to 6.0) | 4.9 s (4.7 to 6.4) | 3.0 s (3.0 to 3.2) |
| Critical path, of all steps | 2.0% | 2.1% (2.0 to 2.1) | 9.2% (7.7 to 9.3) |
| That path, over the longest chain of writes and session order | 1.11 (1.11 to 1.12) | 1.15 (1.15 to 1.16) | 1.94 (1.92 to 2.02) |
| `restore` | | 4.7 s (4.5 to 5.5) | 4.6 s (4.1 to 4.7) |
| Replay, requests a second | 89,300 (83,900 to 93,700) | 84,900 (56,600 to 85,900) | 4,600 (4,300 to 4,800) |
| Replay, in windows | 0.44 (0.43 to 0.49) | 0.46 (0.45 to 0.52) | 2.66 (2.35 to 2.94) |
| [Limit](../docs/guides/reports.md#speed) | `database` | `database` | `graph` twice, `database` once |
| Time to verdict: stop, plan, restore and replay | 59.3 s (54.8 to 60.0) | 40.5 s (39.3 to 49.4) | 44.2 s (40.1 to 45.7) |

Direct loads of 3 or 4 s probably understate the direct rate. Take recording's cost from [the next section](#recording).

At e1a1dcfd, `shop` meets its target of 75,000 requests a second in two runs of three. The host took 2.8 cores from the other replay. At 48062bf a second replay, with `--speeds max,max`, made 83,100 (78,900 to 84,000). New nodes are slow for their first seconds, so a short capture has a lower rate.

`depot` misses its target of 1.3 windows. At 48062bf, with `--share 0.5 --seconds 20`, which recorded 40 to 46% of the better direct rate, it took 0.71 (0.66 to 0.79), and missed that of 0.7.
Its `SKIP LOCKED` query gets slower as a replay goes on, so expect more windows for a longer capture.

## Recording

`bench/postgres-recording shop select-only tpcb-like --seconds 7` runs flat out. `shop` has 64 sessions on two gateways, and pgbench 32 on one. The relay is HAProxy, which only copies bytes, with as many threads as a gateway has workers.
The build is 0e99f927. Shares are of each run's better direct rate, and recording's processor time includes the recorders'. [The journal](costs-of-safer-recording.md) has every run.

| | `shop` | `select-only` | `tpcb-like` |
|---|---|---|---|
| Direct, requests a second | 99,600 (98,100 to 102,100) | 152,800 (145,000 to 154,900) | 86,900 (84,500 to 87,800) |
| Share through the relay | 62% (61 to 63) | 72% (72 to 74) | 74% (73 to 75) |
| Through gateways that do not record | 61% (59 to 61) | 69% (67 to 69) | 72% (71 to 73) |
| **While recording** | 37% (36 to 37) | 35% (34 to 35) | 58% (56 to 58) |
| Its target, which is missed | 65% | 75% | 72% |
| Median µs a request in the server and the relay | 174 + 59 | 75 + 55 | 103 + 65 |
| The same in the server and recording gateways | 308 + 185 | 150 + 148 | 158 + 124 |
| Recording's processor time over the relay's, with a target of 1.5 | 2.10 (2.07 to 2.13) | 2.32 (2.23 to 2.37) | 1.63 (1.63 to 1.70) |

At 48062bf, `bench/postgres-recording hot-row --rate 25000 --clients 6000 --rows 2500` gives latencies, in ms. All sessions connect afresh for each row.

| Path | p99 of the first 5 s | p50 of the next 5 s | Their p99 |
|---|---|---|---|
| Direct, on a warm server | 6.0 (5.4 to 6.7) | 0.51 (0.50 to 0.53) | 1.8 (1.8 to 2.1) |
| Relay | 9.2 (8.2 to 10.9) | 0.82 (0.81 to 0.85) | 2.8 (2.4 to 3.8) |
| Gateways that do not record | 13 (9 to 13) | 0.70 (0.70 to 0.74) | 2.6 (2.5 to 2.8) |
| Recording on new gateways | 215 (201 to 410) | 1.16 (1.05 to 5.08) | 5.4 (4.8 to 163) |
| Recording | 61 (38 to 68) | 1.09 (0.99 to 1.13) | 5.3 (4.5 to 7.6) |
| Recording, and a recorder is killed after 5 s | 77 (56 to 93) | 1.06 (0.94 to 1.34) | 4.9 (4.4 to 6.5) |

So recording adds 3.5 ms (2.7 to 5.5) to p99, and misses the target of 1 ms.

## Recording behind a pooler

`bench/postgres-setups pooler --seconds 3` has 32 pgbench clients, and PgBouncer 1.18 in session mode between two gateways and the server. Row changes are off.
The build is 7a8a8c29, and [the journal](costs-of-pooler-and-restore-fixes.md#behind-pgbouncer) has every run. `capture start` took 5.5 s (5.4 to 5.7) on new nodes, with no load.

| Transactions a second | PgBouncer alone | Recording |
|---|---|---|
| One read, with a session for each | 5,260 (5,240 to 5,450) | 2,250 (2,210 to 2,270) |
| One read, on long sessions | 33,900 (31,900 to 35,400) | 12,900 (12,300 to 13,300) |
| `tpcb-like`, on long sessions | 4,170 (4,150 to 4,310) | 2,880 (2,800 to 3,040) |

## Large results and `COPY`

One client moves 1 GB in a million rows, at e386913c. The host disturbed two of the three runs. [The journal](costs-of-exact-rules.md#large-results-and-copy) has the statements and every run.

| Path | A query's result | `COPY FROM STDIN` |
|---|---|---|
| Direct | 1.2 s (1.2 to 1.3) | 5.6 s (5.5 to 7.8) |
| A gateway that does not record | 1.5 s (1.4 to 1.8) | 5.1 s (5.0 to 5.4) |
| Recording | 2.2 s (2.2 to 2.3) | 6.2 s (6.2 to 6.3) |

## Replay at production's pace

The target for p99 lateness is 10 ms, at 25,000 requests a second.

| `bench/postgres-job --rate 25000 --warm-up 0 --direct 1` | Nodes | p99 lateness |
|---|---|---|
| `shop --seconds 20 --speeds 1,1` | New | 7.4 ms (3.5 to 10.7) |
| | Replaying again | 2.8 ms (2.4 to 6.0) |
| `hot-row --clients 6000 --rows 2500 --lead 12 --seconds 40 --speeds 1` | New | 256 ms (209 to 259) |
| The same with `--speeds 1,1`, at f5a5865d | New | 340 ms (113 to 1,147) |
| | Replaying again | 12.2 ms (6.5 to 485) |

The 6,000 sessions were open and busy before `capture start`, which took 50 s (39 to 54). Those captures hold 16 to 28 s of requests.
At f5a5865d the start took 39 s (35 to 53), and the captures hold 9 to 29 s. The host took 0.3 to 3.6 cores from those replays, and most from the run with both highest figures.
With 6,000 sessions the target is missed, except in one replay on warm nodes.

## Other replays

| Command | Reprise | For comparison |
|---|---|---|
| `bench/postgres-job hot-row --clients 600 --rows 2500 --seconds 25 --direct 8 --warm-up 0` | 80,400 requests a second (79,600 to 81,600) | Direct clients make 142,600 (141,000 to 143,300). |
| `bench/postgres replay contended:96000 --rounds 2`, where half of all statements write to 20 rows | 18,200 statements a second (17,100 to 18,500), and no wrong read | pgreplay makes 21,700 (21,200 to 22,200), and 67 to 69% of its reads are wrong. |

The targets are that the server limits `hot-row`, and twice pgreplay's rate. Both are missed.

## The cost of a replayed write

`bench/postgres-steps --writes 10000` gives the server's processor time for one prepared autocommit write, in µs. These are three replays of one capture each, on two cores of a busy machine, with syncs off.

| Write | Direct | Replayed | Ratio, with a target of 2 |
|---|---|---|---|
| A plain update | 94 (89 to 103) | 72 (66 to 78) | 0.8 (0.7 to 0.8) |
| One that stores `clock_timestamp()` | 94 (94 to 98) | 121 (91 to 128) | 1.3 (1.0 to 1.3) |
| An insert with an identity, a UUID and `now()` as defaults | 87 (81 to 87) | 167 (122 to 183) | 2.1 (1.4 to 2.1) |
| An update that passed no gateway | 105 (101 to 147) | 591 (528 to 691) | 5.2 (4.7 to 5.6) |
| A [mended](../docs/internals/postgres-mending.md) update | 110 (102 to 113) | 1,930 (1,880 to 2,020) | 17 (17 to 20) |
| That in a table with a foreign key | 112 (89 to 114) | 7,390 (6,730 to 7,570) | 68 (59 to 83) |

## A large catalog

`bench/postgres-setups catalog` captures one write and one read among 2,000 tables, each with a sequence and a view. The build is 81e44d55, and [the journal](costs-of-pooler-and-restore-fixes.md#a-large-catalog) has every run.

| `capture start` | `capture stop` | `restore` |
|---|---|---|
| 50 s (45 to 59) | 29 s (27 to 31) | 22 s (20 to 26) |

## A clone of 15 GB

`bench/postgres-clone` captures 30 s of `shop` at 5,000 requests a second, beside 100 updates a second of a large table. The database had 15.1 GB. This section and the next are from one run each, shortly before b060718.

| Step | Time | |
|---|---|---|
| `capture start --no-copy`, under load | 5.8 s | |
| `capture stop`, after the load | 6.3 s | 163,000 requests. Neither command scanned a row of the large table. |
| `adopt` | 28.2 s | It applied 1,313 commits. |
| `restore` | 14.1 s | From the template |
| `replay --speed max --no-restore` | 52.6 s | `consistent`, with nothing undecidable and an equal final state |

## Slices on one machine

`bench/postgres-job --slices` times a whole replay and `--slices auto`, each with its restore. For 710,000 requests of `shop`, eight slices took 28.9 s, and the whole replay 28.4 s.
That misses the target of 5 times sooner. The host took much time away from this run, which left out the job's first replay. A run of `depot` was cut short, and gave no figure.

## A stop of `shop`

A stop has about 6 s of fixed work. Each further million requests of `shop` add about 2.9 s to it, and 0.8 s to the plan.
By extrapolation from 2.5 million, 180 million take about 11 minutes (10 to 14) for both. That misses the target of 3. [Machines of 8 cores](../docs/reference/performance.md#postgresql-across-machines) are slower.
