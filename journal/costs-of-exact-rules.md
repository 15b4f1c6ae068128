# What exact rules cost

## Problem

Many correctness fixes to recording, ordering, doubts and the restore lie between e473d1b1 and e386913c. So the two took turns for three runs each, with no warm-up round. No fix was timed alone.
Replay and recording each had their own [machine of 32 cores](../docs/reference/postgres-speed.md). The tables have every run in order, with the median in bold.

## Replay

All twelve replays were `consistent`, with no mismatch, nothing undecidable and an equal final state. So [the earlier `inconclusive` replay](costs-of-safer-recording.md#replay) of `depot` did not recur, and its cause is still unknown.

`bench/postgres-job shop --chains --seconds 30 --warm-up 5 --direct 3`

| | e473d1b1 | e386913c |
|---|---|---|
| Requests captured | 860,553, **991,190**, 1,145,997 | 1,221,005, 1,045,345, **1,139,304** |
| `capture start`, s | 5.3, **4.2**, 3.9 | **4.3**, 4.6, 4.3 |
| `capture stop`, s | 11.9, 10.4, **11.0** | 10.7, 11.9, **11.5** |
| `restore`, s | 3.9, 4.4, **4.0** | **4.3**, 4.5, 4.3 |
| Critical path, % of steps | 2.0, **2.0**, 2.0 | **2.1**, 2.1, 2.0 |
| Replay, requests a second | 61,328, **76,475**, 80,619 | 85,877, 79,907, **81,788** |

The higher rate is no proven gain. The host took 1.7 cores from the first replay of e473d1b1, and at most 0.3 from the others, and a larger capture replays at a higher rate.

`bench/postgres-job depot --chains --seconds 8 --warm-up 5 --direct 4`

| | e473d1b1 | e386913c |
|---|---|---|
| Requests captured | 119,208, **111,963**, 93,629 | 110,468, **105,097**, 85,925 |
| `capture start`, s | 4.0, **3.8**, 3.5 | 4.1, 4.6, **4.4** |
| `capture stop`, s | 8.5, **8.3**, 7.7 | 8.0, 9.2, **8.1** |
| `restore`, s | **3.0**, 3.6, 3.0 | 3.8, 4.1, **3.9** |
| Critical path, % of steps | **8.6**, 8.6, 9.6 | **8.8**, 7.9, 9.5 |
| That path over the true chains | 1.96, **1.93**, 1.87 | 1.97, **1.97**, 2.11 |
| Replay, requests a second | **4,569**, 4,284, 4,924 | 4,771, 4,560, **4,567** |
| Windows | **3.26**, 3.27, 2.38 | 2.89, **2.88**, 2.35 |

**`depot`'s start takes 0.6 s longer, and its restore 0.9 s.** Neither pair of ranges overlaps. That fits the new fingerprint of the catalog, and the further digest of each table in a first restore.
Its path over the true chains is about 2% longer. The stop and the replay's rate stayed within their ranges.
