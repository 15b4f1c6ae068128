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
| Poolers | Everything |
| Recording | `shop`, latencies, a start under load or with `--no-copy`, a stop after many rollbacks or bypassing writes |
| Restores and replays | Hidden operators and overloads, clones and `adopt`, a test server without a superuser, upgrades |
| Others | Salvage, the store, and every fix after a section's build |
