# Workloads that look like applications

## Problem

The reference workloads read and write by primary key, under REPEATABLE READ, and Reprise met its targets on them. Three ORM-like loads then replayed 1.5 to 4.7 times slower than they
were recorded. Nothing in the repository could show that, so nothing could show a gain either.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| How are they written? | Java methods over a small session class, and a SQL file for the schema | pgbench scripts cannot loop over a result, and an ORM's next statement comes from the last one's rows: `= ANY` of a page's IDs, a line for each item. The benchmark still takes such scripts. |
| How are literals sent? | Our own substitution, as simple queries | The driver's simple mode writes `('1'::int8)`, which no ORM sends. |
| Who sends literals? | Sessions whose number has an odd count of bits | Odd numbers alone would give each of two gateways one style. |
| What paces a session? | A pause in proportion to the requests that it just made | A fixed mean needs the mix's mean length, which depends on the data. |
| Pauses inside a transaction? | None | They would cap a hot row's rate by the pause, and so measure the pause. |
| Where do client-made keys come from? | Not from the seed | A second load on the same database would repeat them, and fail. |
| Are reports and the outbox drawn like requests? | No: jobs with a period | Flat out, a fixed share of 100 ms reports would be the whole load. |

Every query has a total order, and locks are taken in one order. So the data fixes every answer, and any undecidable request is Reprise's own failing.

**Counting requests took three tries.** The load first left out `BEGIN`, and the capture had 12% more requests. I guessed that a capture counts `BEGIN`, and 4% were still missing. The report's own list
showed the truth: `BEGIN` is none, and an autocommit write is two. `OrmWorkloadsIT` now holds the two counts together, and `OrmTrafficIT` takes the shares of writes and of the hot object from `pg_stat_statements`.
The weights were set to reach those shares, and not by any replay's speed.

## Where a14b607 stands on them

`bench/postgres-job shop depot --seconds 6 --warm-up 8`: 64 sessions flat out, 32 idle cores, syncs and row changes on, three runs. The first run's host took a third of its processor time away.

| | `shop` | `depot` |
|---|---|---|
| Direct, requests/s | 69,700; 94,800; 96,500 | 6,800; 13,400; 13,100 |
| Recording | 12,200; 29,900; 30,600 | 6,400; 13,100; 12,900 |
| Server's µs a request, direct → recording (last run) | 158 → 341, and 284 in the gateways | 439 → 651, and 351 |
| Stop | 12.1 s for 74,000; 14.3 for 180,000; 14.6 for 184,000 | 11.2 s for 39,000; 11.9 for 79,000; 12.7 for 78,000 |
| Critical path | 15.0; 16.5; 16.5% | 13.7; 16.6; 16.4% |
| Replay, requests/s | 3,200; 6,800; 7,100 | 2,800; 2,400; 2,700 |
| Verdict | `consistent` | `inconclusive`, with 5% undecidable |

They show the same failings as the loads that were held back. What the path waits for:

- **`shop`:** all of `cart_items` for 68 to 71% of its steps. One upsert by a second unique key counts as the whole table, and so do the reads by customer. No true row conflict reaches 1%.
- **`depot`:** all of `pick_tasks` for 43 to 46%, and all of `movements`, `stock` and `shipment_lines` for 7 to 13% each. The warehouses' rows, which are its true chain, have 1%.

**A surprise:** `depot` ran as fast recorded as direct, and in three more runs 15 to 49% faster. It is bound by its hot rows, and I did not find out whether the gateways ease a convoy or the
first load after the warm-up is just slow. The benchmark now measures the direct rate before and after the capture, and takes the better. Judge recording's cost by `shop`.

At this size the stop is mostly fixed work, so its seconds a million say little.

Naming the path's statements costs `plan` about 1 s here (3.0 to 4.2 s), since a capture this small is read whole once more.

## What this release's fixes cost

a14b607 and c54d754 took three turns at `--seconds 8`. The host again took a third of the old build's first run. The fixes were not timed one by one.

| | a14b607 | c54d754 |
|---|---|---|
| `shop`, recorded requests/s | 5,900; 30,500; 30,600 | 30,800; 29,600; 29,300 |
| Its stop, s a million | 296; 67; 76 | 78; 79; 87 |
| Its replay, requests/s | 4,100; 7,600; 7,300 | 7,100; 7,700; 6,800 |
| Its p99 lateness at 25,000/s | 9.2; 8.9; 8.1 s | 8.5; 8.0; 9.8 s |
| `depot`, recorded requests/s | 16,300; 13,300; 15,100 | 13,200; 12,100; 11,700 |
| Its replay, requests/s | 2,900; 2,600; 2,550 | 2,620; 2,650; 2,590 |

The stop is about a tenth slower. Saving a round trip in each simple write gained nothing that shows, and recorded `depot` even fell towards its direct rate, of 11,000 to 12,400.
Direct runs on both sides of the capture agree, so the first load was not just slow. My guess is that `depot` is past the peak of its contention curve at 64 sessions, so that delay ahead of the locks helps it. A sweep over sessions would tell.

## After the speed work

Old and new took three turns each on 32 cores. Narrow objects were timed alone there, on top of the other changes, whose own gains were counted on four cores and are in their entries.

| `shop --seconds 10` | cfbc410: shapes, places, cheap steps and loops | 9c38d00: also narrow objects |
|---|---|---|
| Critical path | 16.2; 16.0; 16.1% | 2.0% |
| Replay, requests/s | 9,580; 9,800; 9,917 | 59,412; 70,224; 65,973 |

So everything that made a step cheaper gained only about 1.4 times while the graph was the limit. It shows now that the server is.

| `--seconds 8` | a14b607 | fc9ba85 |
|---|---|---|
| Seconds that the cores waited for the host | 9; 83; 81 | **502**; 44; 49 |
| `shop`, share while recording | 31; 30; 27% | 41; 39; 35% |
| Its stop | 20.0; 16.9; 15.0 s | 8.3; 7.6; 8.2 s, for a third more requests |
| Its replay, requests/s | 6,469; 6,879; 6,327 | 21,049; 53,150; 48,903 |
| Its time to verdict | 66; 57; 55 s | 43; 25; 25 s |
| `depot`, share while recording | 94; 100; 101% | 38; 79; 77% |
| Its replay, in windows | 4.42; 4.79; 4.54 | 0.67, of a starved capture; 2.27; 2.28 |
| Its undecidable requests | 4,485; 5,102; 4,578 | 0 |

A replay of five seconds is largely warm-up. A capture of 30 s gave 55,859; 69,771; 70,884 a second.

**One figure got worse:** recorded `depot` fell from 10,800 to 12,400 requests a second to about 10,000, though each costs less processor time. Locks set its rate, so either they are held longer, or the
delay that eased its contention is gone. We have not found out which.

**What stands between `shop` and its floor.** The server takes 160 µs for a replayed request, as it does for a direct one, and the nodes 91 to 111. At 70,000 a second that is 18 of 32 cores, and the same 64 sessions
reach only 80,000 to 90,000 directly. So the rest is each session's round trip, and no longer the graph.
