# Where lateness comes from

The target is a 99th percentile under 10 ms at production's pace, with 6,000 sessions, on new nodes too. **It has not been shown.** Each figure here is one run of `orders`.

## The method

[A trace](start-of-a-paced-run.md#the-trace) noted when each step was due, admitted, ready, sent and finished. Each late request was followed back through the predecessors that it had waited for, and each delay
was charged to where it arose. The same graph was also scheduled with steps that cost nothing. That *floor* is lateness that no replayer can avoid: a request that arrived first and got its lock second must wait.

## What it showed

Logins, pages and seams had no share to speak of. Half to four fifths of the slowest requests' delay was a ready step waiting for its event loop, or the loop for a core. The rest was the chain of the `jobs` queue.

| Cause | Change |
|---|---|
| Every notice, trade and heartbeat between gates carried the attempt's whole ticket, 50 KB with 400 tables. That was 54% of a gateway's allocation, and 6,000 sessions brought a collection every 1.5 s. | They carry a 64-bit hash of it. |
| On new nodes the optimizing compiler took more processor time than the gateway's own work. All callbacks lead into the same large methods, which were compiled into each. | Lower limits on inlining |

With 100 sessions at 2,700 requests a second, and everything on 4 busy cores:

| Nodes | 99th percentile, ms | Compilers, µs a request |
|---|---|---|
| Before, new (another capture) | 576 | 327 |
| With the hash, new | 440 | 289 |
| The same, warm | 3.7 | |
| **New, with lower limits on inlining** | **7.0** | 123 |
| New, with the compilers' threads at a low priority | 17.4 | |
| New, with the first compiler alone | 4.0 | |

The first compiler alone is the least late, but its gateway costs 288 µs a request against 254, for as long as the node lives. A low priority needs a walk over the process's threads, and gains less.

## An overloaded production has a floor

With 6,000 direct sessions on 16 cores, production was asked for 15,000 requests a second and gave 9,100, at a median of 267 ms. Before these changes, that replayed 2,073 ms late on new nodes and 995 on warm ones.
Its floor was 89 ms, from production's own lock waits. So a capture that is to show 10 ms must come from a production that kept up.

## On a quiet machine

These are of `orders`, and mostly single runs. Each build has its own capture, and all were `consistent`. Figures are the 99th percentile in ms.

| Load | New nodes | Warm | 531c9353: new, warm |
|---|---|---|---|
| 6,000 clients on 400 connections, 10 cores. They got 4,700 requests a second, and 6,500 on 531c9353. | 6.4 and 4.2 | 2.8 | 16.2; 518, limited by the database |
| 6,000 direct sessions, 6 cores, 2,000 a second | **20.7** | 8.4 | 63.2; timed out |

So new nodes miss the target of 10 ms with 6,000 sessions. Of the slowest requests' delay, 84 to 92% is a ready step waiting for its loop or a core.

The same machine ran each slow load flat out for 10 s, with 64 sessions on 4 cores, once. The new captures mostly hold fewer requests, which flatters their windows.

| Load | Windows: 531c9353, now | Replayed requests a second | Recorded share of direct, % |
|---|---|---|---|
| `reports` | 2.66, 0.98 | 1,922, 3,339 | 26, 23 |
| `queue` | 1.52, 0.90 | 3,236, 3,601 | 32, 28 |
| `procedures` | 1.61, 1.13. Both were `inconclusive`, with 3 and 1 undecidable. | 2,761, 3,617 | 55, 52 |
| `feeds` | 1.13, 1.11 | 4,122, 4,451 | 31, 39 |
| `pipeline` | 1.08, 0.98 | 15,290, 10,972 | 29, 20 |
| `advisory` | 0.79, 0.46 | 8,704, 9,181 | 31, 17 |
| `audit`, `optimistic`, `backfill` | now 0.82, 0.75, 0.62 | | 36, 31, 21 |
| `bulkuuid`, `temptable`, `purge` | now 0.55, 0.48, 0.47 | | 33, 25, 60 |

Of 82 new generated seeds, 295032 left one request undecidable. It has not been diagnosed.
