# What checked reads cost

## Problem

A replay on the store now [checks every cached read against its shard](bug-cache-hides-one-wrong-read.md), and the store [sweeps old versions otherwise](bug-old-versions-outgrow-their-share.md). PostgreSQL's start, ordering and restore got many fixes too.
So 26fb7095 and a later build took turns for three runs each, with no warm-up round. No fix was timed alone.
The store and PostgreSQL each had their own virtual machine of 32 AMD EPYC cores and 128 GiB. The tables have every run in order, with the median in bold.

## Replay on the store

All twelve replays were `consistent`, with no mismatch and an equal final state. The host took at most 0.1 cores from any run.

| `bench/verdict hot-row 5000000` | 26fb7095 | 0b3beeed |
|---|---|---|
| `plan`, s | **6.0**, 5.7, 6.2 | 7.5, **6.0**, 5.9 |
| `restore`, s | 6.7, 4.5, **4.8** | 6.5, 4.8, **5.1** |
| `replay`, s | 18.7, 15.7, **16.8** | 21.4, **16.6**, 16.6 |
| Replay, requests a second | 318,026, 380,518, **352,361** | 278,412, **360,153**, 363,187 |
| Time to verdict, s | 31.5, 25.9, **27.8** | 35.4, 27.3, **27.5** |

| `bench/verdict hot-write 2000000` | 26fb7095 | 0b3beeed |
|---|---|---|
| `plan`, s | 5.1, 4.5, **5.0** | 6.0, **4.9**, 4.8 |
| `restore`, s | **4.6**, 4.5, 4.7 | 5.9, **5.0**, 4.8 |
| `replay`, s | 16.0, **14.4**, 13.6 | 14.8, 15.7, **14.9** |
| Replay, requests a second | 148,324, **165,810**, 180,294 | 162,088, 153,551, **161,773** |
| Time to verdict, s | 25.7, **23.4**, 23.3 | 26.8, **25.5**, 24.5 |

**The replays show no cost on 32 cores.** The median rate is 2% higher for `hot-row` and 2% lower for `hot-write`, each within the earlier build's range.
Those ranges are almost 20% wide, so a cost of a few percent is not ruled out: four of the six pairs were slower at 0b3beeed, by 5 to 12%.
The earlier build did not read for free either: it waited for [a sample of reads](cache-hides-faults.md#how-to-test-the-shards) from the shards.

`hot-write`'s verdict came 2.1 s later, which is within the range too. Its restore took 0.3 s longer, and those ranges do not overlap.

## Production on the store

`bench/capture --part peak --rounds 2 --warm 5` runs `hot-row` flat out from 6,000 connections. Each rate is over two windows of 2 s.

| | 26fb7095 | 0b3beeed |
|---|---|---|
| Requests a second, without a capture | 116,339, 143,484, **137,531** | 148,433, **142,372**, 137,364 |
| While recording | 102,475, **129,724**, 131,358 | 133,523, **136,392**, 136,480 |
| Cores that the host took meanwhile | 0.8, **0.4**, 0.2 | 0.1, **0.2**, 0.4 |

**Production is no slower.** The higher rates are no proven gain, since the windows are short. The load has only 400,000 rows, so it says little about a nearly full heap.

## PostgreSQL

All twelve replays were `consistent`, with no mismatch, nothing undecidable and an equal final state.
The host disturbed the first run of each build, above all for `shop`. Over those whole runs it took 2.8 cores from 26fb7095 and 1.4 from e1a1dcfd, and under 0.1 from the others.

`bench/postgres-job shop --chains --seconds 30 --warm-up 5 --direct 3`

| | 26fb7095 | e1a1dcfd |
|---|---|---|
| Direct, requests a second | 59,568, **91,500**, 93,007 | 64,834, **83,498**, 87,128 |
| While recording | 15,307, 40,225, **37,888** | 29,640, **37,862**, 39,296 |
| Requests captured | 459,459, 1,207,348, **1,137,127** | 889,666, **1,136,340**, 1,179,519 |
| `capture start`, s | 6.1, 4.2, **4.7** | **4.7**, 4.6, 4.7 |
| `capture stop`, s | **10.7**, 10.5, 11.1 | 15.2, 10.9, **11.1** |
| `plan`, s | 7.7, 4.5, **4.8** | 6.4, **4.9**, 4.7 |
| `restore`, s | 7.2, **4.4**, 4.3 | 5.5, 4.5, **4.7** |
| Critical path, % of steps | **2.0**, 2.1, 2.0 | **2.1**, 2.1, 2.0 |
| That path over the true chains | 1.15, 1.11, **1.14** | 1.16, **1.15**, 1.15 |
| Replay, requests a second | 51,267, **81,871**, 85,114 | 56,598, **84,909**, 85,902 |
| Windows | 0.30, 0.49, **0.45** | 0.52, 0.45, **0.46** |
| Time to verdict, s | 40.8, **40.1**, 39.1 | 49.4, 39.3, **40.5** |

**`shop` shows no cost.** Each median of e1a1dcfd is within the earlier build's range. The host took 1.9 cores from the stop of 15.2 s, and 2.8 from the replay behind it.

`bench/postgres-job depot --chains --seconds 8 --warm-up 5 --direct 4`

| | 26fb7095 | e1a1dcfd |
|---|---|---|
| Direct, requests a second | 11,051, **13,159**, 16,238 | 11,015, **12,580**, 15,202 |
| While recording | 10,352, 15,859, **12,827** | **11,348**, 9,710, 12,716 |
| Requests captured | 83,044, 127,720, **103,034** | **91,418**, 77,952, 102,050 |
| `capture start`, s | 4.7, 3.8, **3.9** | 4.4, **4.1**, 4.1 |
| `capture stop`, s | 10.3, **7.9**, 7.6 | 9.7, 7.8, **8.2** |
| `plan`, s | 2.8, **2.6**, 2.6 | 3.1, 2.5, **3.0** |
| `restore`, s | 3.8, **3.4**, 3.4 | 5.0, **4.4**, 4.4 |
| Critical path, % of steps | 7.7, **8.6**, 9.2 | 7.4, 9.5, **8.9** |
| That path over the true chains | **1.92**, 1.97, 1.87 | 1.97, 2.02, **2.00** |
| Replay, requests a second | **4,971**, 5,264, 4,168 | 4,474, **4,531**, 4,913 |
| Windows | 2.09, **3.03**, 3.09 | **2.55**, 2.15, 2.60 |
| Time to verdict, s | 39.9, **42.7**, 43.1 | 43.8, 36.8, **41.7** |

**`depot`'s restore takes 1.0 s longer.** The ranges do not overlap, and the cause was not traced. Its plan takes 0.4 s longer and its path over the true chains is 4% longer, with ranges that overlap or touch.

Its recording rate is 12% lower and its replay's 9%, both within the earlier build's range. Fewer windows are no gain: the captures were smaller.

## Not timed

| Where | What could still cost |
|---|---|
| The store's replay | Nodes with few cores, shards on other machines, loads of mostly reads or ranges, warm nodes, a paced replay, slices and `--async-commit` |
| The store's production | Large commits on a nearly full heap |
| PostgreSQL | Recording against a relay, poolers, large catalogs and bases, clones, salvage, and every fix after e1a1dcfd |
