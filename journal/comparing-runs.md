# Comparing two runs

## Problem

Of ten pairs of identical runs at most one may flag anything, and a 20% slowdown of one table must be found in nine.

All runs below were 1 to 6 s long, on a 32-core machine shared with other work at load averages of 20 to 65. Identical
runs differed as a whole by up to 2.4 times. Nothing has been measured on a quiet machine.

## First version (commit 84df619)

A trimmed mean of log latency for each statement. The median change of all statements was taken out, up to 50%. A change
had to exceed 8%, and about four times the scatter and sampling error. It passed its test on synthetic latencies, and
failed on real ones:

- Noise goes by table, since a table's hot rows sit on one store node. So statements scatter in groups, and four times
  that scatter is as large as the slowdown.
- COMMIT, and reads that a gateway answers in 16 µs, follow the drift in part or not at all: COMMIT moved 28% either way.
- pgbench has six statements, and two take 1 µs. They wrecked the median and the scatter.

## Second version

The 5th to 50th percentile, in place of the 10th to 70th. The drift comes from other statements of the same kind. A fixed
scatter of 12% and the sampling error add as variances. We searched the percentiles, the fixed scatter and the weight of
measured scatter on four captures, over all pairs of 5 to 14 clean and 5 to 7 slowed runs.

| Capture | First: false alarms, found | Second: false alarms, found |
|---|---|---|
| `hot-table`, 10 tables, flat out | 13%, 84% | 9%, 100% |
| `hot-row`, 10 tables, speed 1 | 0%, 57% | 0%, 100% |
| `hot-row`, 400 tables, flat out | 0%, 100% | 0%, 100% |
| pgbench, 8 clients, flat out | 20%, 0% | 0%, 89% |

A script applied each rule to the saved histograms. The first column used the runs collected by then, a few fewer. The
second allows a drift of 100%. With 50%, the first row's false alarms are 22%.

## Fresh runs

Two new captures, with ten pairs of each kind, showed that the search had flattered it.

| Capture | Drift up to 50% | Up to 100%, with measured scatter |
|---|---|---|
| `hot-table`, 400 tables, flat out | 3 false alarms, 10 found | 1, 10 |
| pgbench, 8 clients, flat out | 7, 8 | 6, 8 |

The last column is the current code. It was chosen after seeing these runs, so they no longer test it fairly. The planted
20% showed as 40 to 70% on the first capture, which makes it easier to find than it should be.

pgbench misses the target at this load. Its three real statements moved against each other by about 1.5 times between
identical runs, so no setting separates a 20% change: weighting measured scatter by three cut false alarms to 15% and
finds to 19%. Several runs a side would be the cure.

Forgiving a drift of 100% could pass an upgrade that slows everything by 80%. So a drift of over half the allowance makes
`--threshold` exit as inconclusive.
