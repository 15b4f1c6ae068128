# The speed targets on PostgreSQL, and their floors

## Problem

Many targets had one run of an earlier build, or no floor. And `shop`'s rate came from a replay of nine seconds, two of which are warm-up.
So we measured 48062bf on 32 cores. A figure is the median of three runs, with their range. [The manual](../docs/reference/postgres-speed.md) has the commands and the machine.
*Earlier* marks a figure from the linked entry, which was not measured again. No change to the product came of this.

## Replay

| Target | Measured | Floor | What stands between | Details |
|---|---|---|---|---|
| `consistent` with nothing undecidable, also with a queue | **Met** in every replay of `shop`, `depot` and `hot-row` | | These runs planted no change. | [Hidden changes](hidden-change-search.md) |
| `shop` at 75,000 requests a second | **Met:** 89,300 (83,900 to 93,700) for a capture of 60 s. Earlier, 65,600 for one of 15 s. | The same 64 sessions make 96,200 directly. | The first 3 to 4 s run at 31,000 to 46,000. | [Below](#shop) |
| Its path within 1.5 times the true chains | **Met:** 1.11 (1.11 to 1.12) | 44,200 steps, against 49,400 | The largest wait is for the store's row, at 2 to 3% of the path. | [True rows](true-rows-and-value-objects.md) |
| `depot` flat out in 1.3 windows | **Missed:** 2.16 (2.09 to 2.54) for 8 s | 0.93 (0.70 to 0.95), at the direct rate | The queue's takes run one at a time, and their median is 4.2 ms against production's 1.0. | [Below](#why-depots-takes-get-slower) |
| `depot` at half rate in 0.7 windows | **Missed:** 0.71 (0.66 to 0.79) for 20 s. Half of the first direct rate was only 40 to 46% of the better one. | 0.41 (0.40 to 0.46), at the direct rate | The path is 9% of all steps. The rate falls from over 11,000 a second to between 6,000 and 7,000, probably for the same takes. | [Queues](queues-on-the-path.md) |
| p99 lateness under 10 ms | **Met** on warm nodes: 2.8 ms (2.4 to 6.0) for 20 s of `shop`. On new ones in two runs of three: 7.4 (3.5 to 10.7). Earlier, 63 to 199 for 10 s. | Earlier: 0, with a server that takes no time | Earlier: the gateways compile during the first two seconds. | [Paced runs](start-of-a-paced-run.md) |
| The same with 6,000 sessions | **Missed:** 256 ms (209 to 259) on new nodes. f5a5865d, on a busy host: 340 (113 to 1,147) on new nodes, and 12.2 (6.5 to 485) on warm ones. | Not computed. One capture's is at most 6.5 ms, since a replay reached that. Earlier: 0.5 with 1,000 sessions. | On new nodes, at least 66 to 83% of all lateness is behind the session's own last step, and at most 15 to 16% waits for the graph and 1 to 18% for the replayer. A guess at what starts it: cold gateways, and the host. | [Below](#lateness) |
| The server limits `hot-row` | **Missed:** 80,400 a second (79,600 to 81,600), with 10 cores idle | Direct clients make 142,600. | Warm-up, and 1.3 ms for each step of the path | [Below](#hot-row) |
| Twice pgreplay's rate on `contended` | **Missed:** 0.83 times (0.79 to 0.86) | 3.4 times: the path takes 1.32 s (1.23 to 1.38) at a lone client's latencies. | Earlier: a commit waits out another's sync, and each step wakes an idle core. Hops are a tenth. | [Below](#contended) |
| An insert with stand-ins at twice its cost | **At the target:** 2.1 (1.4 to 2.1) | 87 µs, against 167 | Earlier: one more statement, PL/pgSQL's set-up and `setval` | [Cheap steps](cheap-steps.md#stand-ins) |
| A bypassing commit at twice | **Missed** for one row: 5.2 (4.7 to 5.6). Earlier, under 2 for four rows. | 105 µs, against 591 | A guess: work for each commit, which one row must bear alone | [Below](#single-writes) |
| Mending at twice | **Missed:** 17 (17 to 20), and 68 (59 to 83) with a foreign key | Earlier: a savepoint and two calls alone are over twice. | Earlier: twenty small functions, and with a foreign key an emptied plan cache | [Below](#single-writes) |

## Recording and the stop

| Target | Measured | Floor | What stands between | Details |
|---|---|---|---|---|
| `shop` keeps 65% | **Missed:** 42% (42 to 43) over 60 s, and 36% (34 to 41) over 7 s | A byte relay keeps 60% (45 to 64), which is under the target. | A request takes 115 µs more in the server, and 97 more in the gateways than in the relay. | [Below](#recording) |
| `select-only` keeps 75% | **Missed:** 54% (52 to 56) | The relay keeps 71% (70 to 74), which is under it too. | 32 and 38 µs | [Recording's cost](recording-floor.md) |
| `tpcb-like` keeps 72% | **Missed:** 60% (58 to 66) | The relay keeps 74% (73 to 77). | 46 and 48 µs | The same |
| 1.5 times a relay's processor time | **Missed** for `shop`: 1.88 (1.66 to 1.88). **At the target** for the others: 1.49 (1.49 to 1.51) and 1.50 (1.44 to 1.55). | Gateways that do not record take 1.0 to 1.1. | Earlier: two probes for each snapshot, second runs of reads, and decoding | [Lean recording](lean-recording.md#where-it-stands) |
| Under 1 ms more at p99, with 6,000 sessions | **Missed:** 3.5 ms (2.7 to 5.5), and 2.8 (2.6 to 4.7) as a recorder is killed | The relay adds 1.0 (0.6 to 1.7), and gateways that do not record 0.7. | Recording adds 0.4 ms to the median. Its tail was not traced. A guess: server processes that plan their probes for the first time. | [Below](#recording) |
| Production comes first | Not timed again. Earlier: once probing stops, reads beside 2,000 open writers go from 1,000 a second to 13,000. | | A start beside 6,000 busy sessions and 400 tables took 50 s (39 to 54). The load kept 98 to 99% of its rate. | [Pile-ups](lean-recording.md#pile-ups), [the copy](slowing-the-copy.md) |
| Stop and plan of 180 million in 3 minutes | **Missed:** 11 minutes (10 to 14), **extrapolated** from 2.5 million | Earlier: ordering's processor time over 32 cores is 2.6 minutes, before any plan. | The stop keeps 10 cores busy, and the plan 8. Earlier: one thread stamps each request, in 2.6 µs. | [Below](#the-stop) |
| Flat memory, the same bytes, and a killed stop keeps its work | Not measured again. Earlier: 128 MiB for 118,000 requests, and 141 for 1.6 million. | | An unfinished order starts again, since the pass has no checkpoint. | [Saved order](saved-order.md), [memory](earlier-postgres-figures.md#a-stops-memory) |
| Raw blocks go as soon as that is safe | Not measured again. Earlier: 75 bytes a request stay until the stop ends. | The capture's own 67 | The same checkpoint | [A stop on 32 cores](stop-on-32-cores.md#the-floor) |

## shop

A replayed request takes 143 µs (140 to 149) in the server, where a direct one takes about 158, and 70 (68 to 72) in the nodes. Twelve cores are idle, so each session's round trip sets the rate.

**A wrong guess:** a second replay on the same nodes should have been faster. It starts at 81,000 to 88,000 a second, but then falls from its peak, and its mean of 83,100 (78,900 to 84,000) was lower in all three runs. We do not know why.

`bench/chains.py` finds the true chains. Each request follows its session's last one, and each write the last commit of its rows. Reads wait for nothing else. It takes the rows from the capture's stamps, and leaves out auxiliary steps, which the path does count.
By that rule `depot`'s chains are 4.9% of its requests (4.7 to 5.4). [An earlier entry](queues-on-the-path.md) has 2.3% and does not give its rule.

## Why depot's takes get slower

The replay falls from 9,000 to 12,000 requests a second to about 4,000, with under five cores busy. A take runs under a savepoint, so its lock and the later delete have two transaction IDs, and the row gets a multixact.
That is enough to slow a queue without Reprise. One pgbench client took and deleted the first of 20,000 rows, with autovacuum off. These are a take's mean ms, in one run on a busy machine:

| Take | First 1,000 | Second | Third | Fourth |
|---|---|---|---|---|
| Plain | 0.24 | 0.27 | 0.30 | 0.28 |
| Between `SAVEPOINT` and `RELEASE` | 0.82 | 2.24 | 3.37 | 5.08 |

We tried two shortcuts in `Sender`, and kept neither.

| Trial | Windows | Requests a second | A take's median, ms |
|---|---|---|---|
| As it is | 2.16 (2.09 to 2.54) | 5,100 (5,000 to 6,100) | 4.2 (3.7 to 4.7) |
| `keepTry` sends no `RELEASE`, so that the delete shares the take's ID | 2.14 (1.64 to 2.57) | 6,000 (6,000 to 6,400) | 3.4 (3.0 to 3.8) |
| A try that may stay has no savepoint | Wrong: 9,741 mismatches in one run on two cores | | |

**We expected the first to cure it, and it did not.** The server's log of one such replay, on two cores, suggests why. For 649 of 1,190 takes the row had been locked ahead under another savepoint, so it still had two IDs.
The take's plan was an index scan at the start and at the end, which speaks against the other suspect, the restore's statistics. That scan went from 2 buffers to 228.

**The lead** is to give the early lock, the take and the delete one ID, or to vacuum a queue's table during the replay. Neither was tried. [At production's latency](queues-on-the-path.md#the-floor-and-what-stands-between) the run would take 0.8 windows.
Until then a report ranks the take as the statement that lost most time, on an unchanged server.

## Lateness

With 6,000 sessions that are open before the capture, p99 was [6,455 ms](start-of-a-paced-run.md#with-6000-sessions) until the clock waited for their logins. Now the latest request of all is 408 ms late (363 to 479), and the median under 0.05.
Half the cores are idle. These runs were not traced. Most of each capture, or all, lies within its `capture start`, on new gateways.

We then ran f5a5865d three times with `--speeds 1,1`, so that each capture was replayed on new nodes and again on warm ones. All six replays were `consistent`, with nothing undecidable and 13 to 16 cores busy.
**Only one met the target.** The host took time from all of them, and they differ too much for a median alone.

| | Run 1, new | Warm | Run 2, new | Warm | Run 3, new | Warm |
|---|---|---|---|---|---|---|
| Requests | 214,000 | | 690,000 | | 718,000 | |
| Cores that the host took | 1.1 | 0.3 | 0.3 | 0.7 | 3.6 | 1.8 |
| **p99 lateness, ms** | 340 | 12.2 | 113 | 6.5 | 1,147 | 485 |
| All requests' lateness, s | 9,828 | 131 | 2,087 | 206 | 173,653 | 17,862 |
| Waits for the graph, s | 1,600 | 22 | 321 | 29 | 26,343 | 3,060 |
| Waits for the replayer, s | 405 | 97 | 378 | 487 | 2,046 | 666 |
| p99 from ready to sent, ms | 26 | 6.2 | 8.2 | 1.7 | 32 | 11 |
| Time in the database, over production's | 1.2 | 0.5 | 0.7 | 0.7 | 2.9 | 1.3 |
| The worst second's p99 latency, ms | 44 | 12 | 30 | 14 | 115 | 37 |

The times are from the report's `speed`. A step's waits count once it is due and its session's last step has ended, so the rest of the lateness is spent behind that step.
The waits include auxiliary steps, and lateness does not. So they are upper bounds, and in run 2 one exceeds the whole.

- **On new nodes, most lateness is inherited.** At least 79% (66 to 83) is behind the session's own last step. At most 15% (15 to 16) waits for the graph, and 4% (1 to 18) for the replayer. This says where requests wait, and not where the delay arose.
- **Two of our guesses do not explain it by themselves:** production's own order, and cold server processes. The second replay has the same graph and new connections, yet in runs 1 and 2 its p99 was 28 and 17 times lower.
- **On new nodes, latency is worst in the first three seconds of full load.** Run 3's warm replay instead fell to 18,000 requests a second after five seconds at full rate, and then caught up.

**Still guesses:** that compiling in the gateways starts the delay, as [it did for `shop`](start-of-a-paced-run.md#the-trace), and that the host caused run 3's. Time in the database includes a reply's wait for the gateway's loop, so it does not tell a slow server from a slow gateway.
Lateness was not listed by second, and the floor with a server that takes no time was not computed. The warm replays only bound it.

## hot-row

With 600 sessions and 1.45 million requests, the rate climbs throughout the 18 s: from 15,000 a second in the first two, past 80,000 in the sixth, to between 107,000 and 111,000.
The server takes 172 µs a request, against 161 to 169 directly, so 32 cores would allow 186,000. The nodes take 105 µs, polling and compiling included, which on a shared machine lowers that to 116,000.

The report says `database`, but the server has under 14 cores busy, and the nodes 8. On average 462 sessions wait for another, 134 for the database and 4 for the replayer.
So a request is out for 1.7 ms, ten times its processor time, and the path's 13,500 steps at that latency would fill the run. How much of it is a reply that waits for the gateway's loop was not measured.

## contended

Twice pgreplay's rate is 2.2 s for 96,000 statements, or 1.7 times the floor. Six replays took 4.6 to 6.5 s, and pgreplay's 4.3 to 4.6. It keeps no order, and two thirds of its reads are wrong.
In `bench/postgres-floor contended:96000`, a first replay takes 5.0 times the floor (4.8 to 5.0), with over 20 cores idle.
[The earlier 27,500](test-gateway-loops.md#the-floors-and-what-is-left) a second counted requests, of which an autocommit write is two. That is 18,300 statements, against 18,200 now.

## Single writes

`bench/postgres-steps` counts all the test server's time in a real replay, less that of a replay of one write. **Its ratios are about three times [the earlier ones](cheap-steps.md#comparing-and-applying)** for mending and bypassing.
Those came from pgbench, against plain transactions of 180 to 270 µs. Here the plain write is one prepared statement of about 110. Mending's own times are also twice as high, which was not taken apart.
Both sets are from busy machines. The plain update's 0.8 is probably the gain from batches.

## Recording

The relay is HAProxy in TCP mode with eight threads, as a gateway has. It takes 57 to 74 µs a request. [On four cores](lean-recording.md#where-it-stands) another relay took 38 to 55, and the ratios were 1.6 to 1.9.
So 1.5 for pgbench depends on the relay and the machine, and is no gain.

The host took time from the first and third runs of `shop`. In the quiet one the relay kept 64%, idle gateways 61% and recording 41%. No proxy that we ran reaches the targets for `shop` and `select-only`.

Each of the 6,000 sessions makes only about 40 requests in a run, on 400 tables. Recording's p99 falls from 61 ms in the first half to 5.3 in the second, so a longer run may show less. None was made.

## The stop

The slopes are from the paced captures of `shop`, whose 503,000 requests took 8.8 and 4.3 s, to the flat-out ones. They join two machines, and 180 million is 70 times the larger size.
[On 8 cores](postgres-across-machines.md#a-second-series) an earlier build stopped 29 million in 202 s.

| | For 2.46 million | Each further million | Busy cores | 180 million, extrapolated |
|---|---|---|---|---|
| `capture stop` | 14.4 s (13.4 to 16.7) | 2.9 s (2.5 to 4.0) | 10 | 8.6 minutes (7.6 to 11.9) |
| `plan` | 5.9 s (5.6 to 6.0) | 0.8 s (0.7 to 0.9) | 8 | 2.4 minutes (2.2 to 2.6) |

`hot-row`'s stop is slower: 16.8 s (16.0 to 17.0) for 1.45 million, on 6 cores. How much of that is fixed work for its 400 tables is not known.
