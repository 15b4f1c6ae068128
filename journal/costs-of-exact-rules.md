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

## Recording

`bench/postgres-recording shop select-only tpcb-like --seconds 7`. A share is of the run's better direct rate.

| | e473d1b1 | e386913c |
|---|---|---|
| `shop`, requests a second | **27,248**, 31,541, 10,181 | **29,629**, 30,561, 18,284 |
| Its share, % | 31.8, **31.7**, 11.7 | **34.1**, 30.6, 38.9 |
| Cores that the host took meanwhile | **2.3**, 0.7, 14.9 | 1.0, **1.8**, 9.7 |
| `select-only`, requests a second | 41,310, 47,508, **45,802** | 46,663, **30,638**, 19,446 |
| Its share, % | 30.9, 33.2, **33.0** | 34.4, 24.3, **26.0** |
| Cores that the host took meanwhile | 1.2, **0.1**, 0.1 | 0.1, **4.2**, 8.3 |
| `tpcb-like`, requests a second | **46,874**, 49,068, 22,663 | 48,695, **17,485**, 12,744 |
| Its share, % | 59.0, **57.3**, 27.0 | 58.7, 21.9, **25.7** |
| Cores that the host took meanwhile | **0.2**, 0.0, 5.8 | 0.1, **7.8**, 9.1 |

**These runs neither show a cost nor rule one out.** The medians of `select-only` and `tpcb-like` are far lower at e386913c, but the host disturbed two of its runs and one of e473d1b1's heavily. The relay slowed in such runs too.
The one quiet run of e386913c is within 2% of e473d1b1's best for both, and `shop` is 6% below. The jobs above recorded `shop` at 38,000 requests a second (34,800 to 40,700), against 33,000 (28,700 to 38,200) before.

**A quieter repeat of the last two shows no cost,** so the published figures of 0e99f927 stay. The host took at most 1.8 cores, and more from e473d1b1.

| | e473d1b1 | a47937f5 |
|---|---|---|
| `select-only`, requests a second | 38,932, 50,809, **45,643** | 42,626, **51,134**, 52,172 |
| Its share, % | 27.7, 33.8, **31.8** | 30.5, **33.7**, 34.4 |
| `tpcb-like`, requests a second | 44,284, **48,788**, 50,001 | **48,898**, 47,205, 50,113 |
| Its share, % | 53.8, 57.3, **56.9** | 55.4, 57.8, **57.5** |

## Large results and `COPY`

A gateway's send limit went from 1 MiB to 64 KiB a link. So each run of the last section ended by moving 1 GB on new servers and nodes, with row changes on.
The client was a script on a plain socket, which is not in `bench/`. It ran `SELECT repeat('x',1000) FROM generate_series(1,1000000)` twice and discarded the bytes.
It then sent a million rows of 999 `x` to `COPY t FROM STDIN`, in messages of 50 kB, for a new table of one `text` column. Such rows compress far better than real ones.

| Seconds | e473d1b1 | e386913c |
|---|---|---|
| The result, direct | **1.13**, 1.26, 1.08 | 1.21, 1.27, **1.23** |
| Again | **1.07**, 1.27, 1.06 | **0.97**, 0.97, 1.63 |
| Through a gateway that does not record | **1.19**, 1.18, 1.23 | **1.49**, 1.41, 1.79 |
| Again | 1.04, **1.02**, 0.95 | **1.20**, 1.15, 1.72 |
| While recording | **1.99**, 2.02, 1.92 | 2.33, 2.21, **2.23** |
| Again | **1.90**, 1.78, 1.99 | **2.15**, 2.20, 2.10 |
| The `COPY`, direct | 5.85, 5.42, **5.44** | 5.53, **5.57**, 7.75 |
| Through a gateway that does not record | 5.29, **5.08**, 4.92 | 5.01, **5.05**, 5.39 |
| While recording | 7.95, 5.68, **6.17** | 6.18, **6.21**, 6.27 |

**A large result takes 18 to 25% longer through a gateway, and 12 to 13% longer while it records.** None of those four pairs of ranges overlaps, and the quiet first run of e386913c shows it too.
The `COPY` stayed within its range. It is no faster without a gateway, so a server that loads faster could still show a cost. No capture had a gap when it was aborted.

## Not timed

| Stage | Work that the fixes added |
|---|---|
| Start and stop | The catalog and its fingerprint with thousands of tables or routines, the further queries in the start's pause, a start with prepared transactions, and hashing the named statements of 6,000 idle sessions. The stop's ordering pass was timed only within whole stops of `shop` and `depot`. |
| Gateways | Questions to other databases' sessions behind a pooler, and first clients' wait while no recorder answers |
| Restore | The further digest of a large base, the scan after a restore by hand, preparing volatile defaults, and `adopt`'s reads of the catalog |
| Replay | Inserts with made-up defaults, the check of dynamic commands, savepoints without row changes, slices' look-ups and lost cuts, the second reading of a capture whose restore lacks something, and the new barriers and doubts on loads that meet them |
| Salvage and storage | Verifying `COPY` pieces, the further read for a run's last key, and a retried move to a later cut |
