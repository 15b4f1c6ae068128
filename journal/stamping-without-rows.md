# The stamping thread reads no rows

## Problem

TPC-C in PL/pgSQL (`procedures`) was ordered at 1.2 times the pace at which it ran. The one stamping thread took 38 µs a request, against 3 for `shop`.
The targets are three times production's pace, and 100,000 requests a second on 8 cores.

**The floor.** That rate allows 10 µs on each serial thread, and 80 µs in all. A commit of `procedures` changes up to 33 rows, and each needs about one look-up of 100 ns in each of five
watchlists. With the 3 µs of any statement, and 0.35 commits a request, that is about 6 µs of stamping. This is an estimate.

| Share of stamping | Cause |
|---|---|
| 44% | A raced write's edits were built twice, once only to learn that they exist. Then they were encoded. |
| 34% | Each changed row met each running statement that read its whole table, after a scan of 48 loose cells. |

In `batches`, which updates 200,000 rows at a time, two fifths of the profile's samples were in parsing row changes.

## Each change by itself

Each was applied alone to 450fd56b. These are single runs on 4 cores of a busy machine, the third round in a JVM, and vary by a fifth or more. All gave the same output.

| Change | Load | Stamping, µs a request | All threads | Seconds |
|---|---|---|---|---|
| None | `procedures` | 50 | 114 | 10.0 |
| A search marks the buckets and watchers that it has visited, and the loose list goes (a4c86cf7) | | 29 | 87 | 6.0 |
| Assembly outlines a statement's changes, and the encoding threads build the edits (5daafc6b) | | 31 | 137 | 9.5 |
| Rows are arrays with shared names, and a column's header is compared whole (e7d5dd0e) | | 60 | 124 | 13.6 |
| No streams in `Table`, and one look-up for a touch (7512efc5, fa1d50e6) | | 51 | 140 | 13.8 |
| None | `batches` | 1.9 | 97 | 5.0 |
| Rows as arrays | | 2.9 | 59 | 3.1 |
| Those, and a large transaction's parts parsed on all cores (21070a8c) | | 3.4 | 75 | 3.8 |

The first two matter for `procedures`, and the arrays for `batches`, whose collections fell from 1.9 to 0.5 s. The small changes show no gain in this noise. Nor is the parallel parse proved:
four more rounds of each, under more load, took 6.2 to 6.7 s with it and 6.3 to 7.9 without.

## All together

48cd55a3 against 87b508f3, in turn, three runs each. Each load was recorded flat out for 35 s on 10 cores, and `orders` for 70 s on 12 with 400 sessions. The pass ran on 8 cores of an idle machine of 32,
beside three other passes. A JVM's first round is *cold*, as a stop is, and its second *warm*. Figures are thousands of requests a second. The output was the same.

| Load | Requests | Cold, before | Cold, after | Warm, before | Warm, after | Stamping, warm µs |
|---|---|---|---|---|---|---|
| `procedures` | 549,000 | 18 (14 to 19) | 48 (47 to 52) | 25 (23 to 25) | 91 (88 to 92) | 38 to 8.5 |
| `batches` | 816,000 | 62 (50 to 63) | 76 (73 to 77) | 95 (83 to 101) | 154 (145 to 158) | 2.3 to 2.7 |
| `queue` | 649,000 | 63 (54 to 68) | 65 (60 to 66) | 137 (67 to 144) | 150 (138 to 155) | 6.1 to 5.5 |
| `orders` | 1,439,000 | 84 (64 to 86) | 81 (77 to 81) | 139 (122 to 141) | 152 (145 to 156) | 5.5 to 5.1 |
| `shop` | 613,000 | 73 (67 to 75) | 75 (73 to 86) | 211 (182 to 216) | 195 (193 to 221) | 2.9 to 3.3 |

The slowest cold run has 3.0 times the pace of its load, and the slowest warm one 5.6. Those count the load's own seconds. The benchmark prints more, since a window has idle seconds at its end.

## What stands in the way

- **`procedures` misses 100,000 by a tenth.** Of its 6.0 s, stamping takes 4.7 and collections 0.6. Two fifths of stamping is still in watchlists.
- **Cold code costs 5 to 8 s a stop,** which is why no cold run reaches 100,000. An orderer that stays warm would not pay that.
- **Memory is not quite flat.** Over 160,000 requests the live heap was 270 to 370 MiB for `procedures`, 360 to 590 for `batches` and 120 to 170 for `queue`, with the input. That is too short to show growth.
  By the code, `StepOutput` and `CutIndexWriter` each keep 8 bytes for every empty place. `procedures` has one for eight requests, so a billion would take 2 GB. The cuts' head stores them all.

## Wrong guesses

- *Most calls of `procedures` have several tries, each with a copy of its edits.* The 160,000 requests have no earlier try at all. It is `queue` that has them.
- *900 sessions make stamping much slower.* They made it 12 µs for `procedures`, with a like profile.
- *`queue` gains from the mends.* They were a fifth of its stamping, but its gain is within the runs' spread.
