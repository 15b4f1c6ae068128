# What the fixes to poolers and restores cost

## Problem

Behind a pooler, gateways now log in more often, [ask each new session for its server process](bug-shared-process-goes-unnoticed.md) and tell each other the answers. A start runs more catalog queries, and a stop reads more of the WAL.
So 79ff76bc and a later build took turns for three runs each, with no warm-up round. No fix was timed alone.
Each section had its own virtual machine of 32 AMD EPYC cores and 128 GiB. The tables have every run in order, with the median in bold.

## `depot`

`bench/postgres-job depot --chains --seconds 8 --warm-up 5 --direct 4`

All six replays were `consistent`, with nothing undecidable and an equal final state.

| | 79ff76bc | 9f3ab9e6 |
|---|---|---|
| Direct, requests a second | 10,938, **12,611**, 12,683 | 15,427, 11,979, **12,199** |
| While recording | 14,851, **13,248**, 12,467 | **11,490**, 13,370, 11,300 |
| A recorded request in the gateways, µs | 275, **276**, 276 | 288, 292, **290** |
| That in the server | 579, **605**, 608 | **613**, 562, 656 |
| Requests captured | 119,714, **106,583**, 100,195 | **92,150**, 107,696, 90,920 |
| `capture start`, s | **5.2**, 5.3, 4.5 | **4.8**, 5.4, 4.6 |
| `capture stop`, s | 10.4, **9.2**, 8.9 | **9.2**, 9.5, 8.2 |
| `plan`, s | 3.8, **3.1**, 3.1 | 3.2, **3.0**, 3.0 |
| `restore`, s | 5.3, **4.6**, 4.6 | 4.7, 4.1, **4.6** |
| Critical path, % of steps | 8.1, **8.3**, 8.9 | 9.3, 7.7, **9.2** |
| That path over the true chains | **1.95**, 2.00, 1.94 | **1.94**, 1.92, 2.02 |
| Replay, requests a second | 4,491, **4,404**, 4,039 | 4,337, **4,584**, 4,843 |
| Windows | 3.33, 3.03, **3.10** | **2.66**, 2.94, 2.35 |
| Time to verdict, s | 52.1, 46.8, **47.1** | **44.2**, 45.7, 40.1 |
| Cores that the host took, over the run | 0.4, **0.3**, 0.0 | **0.1**, 0.5, 0.1 |

**A recorded request takes 5% more processor time in the gateways.** Those ranges do not overlap, and the cause was not traced.
The median recording rate is 13% lower, and below the earlier build's range. The ranges overlap, and direct loads varied from 10,200 to 15,400 with no Reprise in their path. So a loss is neither shown nor ruled out.

The start, stop and restore are within noise. The faster replay and earlier verdict are no gain: the captures were smaller.

## Behind PgBouncer

`bench/postgres-setups pooler --seconds 3` has 32 pgbench clients on two gateways, and PgBouncer 1.18 in session mode between those and the server. A short session makes one read.
`REPRISE` named each build's launcher. All six captures were complete, and none was replayed. The host took under 0.1 cores from each run.

| | 79ff76bc | 7a8a8c29 |
|---|---|---|
| `capture start` on new nodes, s | 5.6, 5.1, **5.6** | 5.4, 5.7, **5.5** |
| The next start, s | 6.0, 4.7, **4.8** | **4.9**, 4.9, 5.5 |
| Short sessions a second, PgBouncer alone | 4,858, 5,416, **4,896** | 5,453, 5,237, **5,255** |
| While recording | 2,149, **2,260**, 2,324 | 2,270, 2,212, **2,253** |
| Long sessions' reads a second, PgBouncer alone | 29,907, **34,018**, 34,026 | **33,894**, 31,854, 35,397 |
| While recording | 11,824, 12,509, **12,262** | **12,860**, 13,328, 12,310 |
| Long sessions' TPC-B transactions a second, PgBouncer alone | 3,843, 4,326, **4,233** | **4,167**, 4,308, 4,148 |
| While recording | 2,715, **2,840**, 2,961 | 3,044, **2,876**, 2,804 |
| Requests captured | 90,797, **95,398**, 97,039 | 100,115, **98,413**, 94,132 |
| `capture stop`, s | 6.9, 5.7, **6.1** | 6.0, **5.9**, 5.9 |

**These runs show no cost.** The medians of the starts, the stop, short sessions and TPC-B are within the earlier build's range. The 5% more reads are no proven gain, since the ranges overlap.
Each load lasts only 3 s and the ranges are up to 14% wide, so a cost of a few percent is not ruled out. All traffic is local: a further round trip costs more over a network.

## A large catalog

`bench/postgres-setups catalog` has 2,000 tables, each with a key, a sequence and a view. It captures one write and one read. Each start is the first on new nodes, and all six captures were complete.
`REPRISE` named each build's launcher.

| | 79ff76bc | 81e44d55 |
|---|---|---|
| `capture start`, s | **52.6**, 55.7, 46.1 | **49.9**, 58.7, 45.3 |
| `capture stop`, s | 28.5, **26.2**, 24.6 | 30.6, **29.1**, 27.4 |
| `restore`, s | **21.9**, 22.5, 17.8 | 20.1, 26.2, **21.7** |
| Cores that the host took, over the run | 0.1, **0.1**, 0.2 | 0.0, 0.3, **0.0** |

**The stop probably takes 2 to 3 s longer**, or 11%. It did in each pair, though the ranges overlap. The start and restore are within noise.
Both builds take about ten times as long to start here as on `depot`. Where that time goes was not traced.

## Not timed

| Where | What could still cost |
|---|---|
| Poolers | Transaction and statement mode, idle sessions of other databases, queries of several writes, stalled pools, logins with passwords or TLS, more than two gateways |
| Recording | `shop`, latencies, a start under load or with `--no-copy`, a stop after many rollbacks or bypassing writes |
| Restores and replays | Hidden operators and overloads, clones and `adopt`, a test server without a superuser, upgrades |
| Others | Salvage, the store, and every fix after a section's build |
