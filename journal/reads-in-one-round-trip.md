# Reads in one round trip

## Problem

With its server on cores of its own, production kept about half of its rate on `shop` while it was recorded, and a third on `select-only`. Each READ COMMITTED query was *pinned*: bound between two probes
until they agreed, and only then run, with a third probe behind it. That cost a second round trip, spent holding the transaction's locks, and more Binds the busier the server was.
A serial insert had two further probes for its sequence. A driver's `BEGIN` and each read of a pipeline cost a round trip more.

## Where the second probe goes

| Option | Outcome |
|---|---|
| Probe, Bind, probe, Execute | The narrowest window. But any name may come to stand for code that writes, and only a probe behind the Execute sees that transaction's ID. Without it [the write is applied twice](bug-unprobed-writes-are-applied-twice.md). |
| **Probe, Bind, Execute, probe** | It is what a write has, so no guess about a query can lose a write. The window now holds the execution too. |

Both cost the server the same, within the noise: 50 to 56 µs and 46 to 58, for a prepared read that takes 28 to 36 alone (pgbench pipelines on one shared core, three runs).

## Which reads stay pinned

Trying places can pass a wrong result, and each place is one more step of a replay. A gateway sees only that some transaction ended between its probes, which at a peak is true of many reads. It needs to know whether that matters.

| Option | Outcome |
|---|---|
| Pin each statement that often misses | At a peak that is all of them. |
| Count the writes to each table and value | It misses triggers, other gateways' writes and bypassing ones. Not built. |
| **Watch whether the result for the same arguments keeps changing** | It needs only the digest that is computed anyway, and sees every writer. |
| **Guess from the words whether the stop will find the read narrow** | Needed besides: a stable result of a wide read still gets a place for each commit to its table. |
| The stop's own analysis in the gateway | It would end the guess, for a catalog and a parser in each gateway. Not built. |

**A wrong guess:** that a comparison with a parameter makes a read narrow. On a load that reads by key through a view and a `WITH` query, 2,813 of 43,741 requests had several places. Those forms now count as wide.

## Two commits with no order

A replay makes them in one order, and the read may have seen only the second.

| Option | Outcome |
|---|---|
| **Order them by the later one's own last probe** | It settles all writers of one row. |
| **Combine the digests** | A digest is a sum over rows, so the results before, between and after the commits give that of the second alone. It fails for a total, a `LIMIT` or an order that both change. |
| Run the read inside the second one's open transaction | It would settle every pair, but needs the reader's role, settings and own writes in another session, and a step there before the order has come to that commit. Not built. |

So a read can still be undecidable. That takes two such commits to different rows of one result between its probes, with its snapshot between them, and a result that is neither wide nor hot.

As a test, a build that pinned no plain read recorded 24 sessions on 64 hot rows, with totals, `LIMIT`s, ties, pipelines and migrations. Of 78,126 requests, 2,448 had several places, and none was a mismatch or undecidable (one run).
Nor did that build give a mismatch on 24 generated workloads.

**A wrong guess:** that a read whose pin has failed can have the same places. One that waited for a migration may have kept a plan from ahead of it, and no place lies there. So it keeps its earlier tries, which begin
where it began, and its doubt. An unpinned read that keeps such a plan, as behind `NO INHERIT`, can be undecidable.

## Sequence probes

The plan was to drop them where row changes are recorded. But a rolled-back insert leaves no row change, and its `currval` and its row are read all the same. A lost slot takes all row changes away afterwards. Both would put ordinary SQL in doubt.

Most of the probes' cost guards a `currval` that might fail, which it cannot once the session has one. So from a session's second draw on, the two snapshot probes count the draws, and a record has what it had before.

| Server's µs for a prepared serial insert, measured as above | Runs |
|---|---|
| Two snapshot probes, and no sequence probe | 79, 78, 83 |
| With both sequence probes | 148, 119, 113 |
| Their text moved into the snapshot probes | 123, 122, 97 |
| **Moved there, without the guard** | 104, 90, 80 |

The last row lacks two cheap checks that the gateway has, of `track_counts` and of the sequence's file. Inserts of several rows, and tables with triggers, keep their probes.

## Figures

`bench/postgres-job shop select-only/ --protocol prepared --server-cores 6 --clients 96 --warm-up 8 --direct 3 --seconds 6 --no-replay` on 32 cores, the two builds in turn. The folder has pgbench's read by key, on 500,000 rows.
Shares are of each run's better direct rate.

| | 48cd55a3 | Both changes |
|---|---|---|
| `shop`, share of direct | 48, 58, 52% | 67, 66, 65% |
| Its µs in the server (directly: 185 to 227) | 399, 333, 386 | 289, 324, 281 |
| Its µs in the gateways | 308, 262, 292 | 221, 248, 218 |
| Its reads with several places | 0 | 19, 31 and 24, in 112,000 to 130,000 requests |
| Its critical path | 1.8, 1.9, 1.8% | 1.9, 1.8, 1.9% |
| `select-only`, share of direct | 30, 33, 32% | 45, 45, 43% |
| Its µs in the server (directly: 42 to 54) | 154, 142, 150 | 103, 113, 101 |

A second series had `--warm-up 6 --direct 2 --seconds 5`. "Reads alone" is the same build with `mayTally` returning false. `orders --rows 5000` was not looked at before this run.

| `shop` | Reads alone | Both changes |
|---|---|---|
| Share of direct | 68, 63, 68% | 69, 59, 67% |
| µs in the server | 272, 288, 281 | 283, 319, 271 |

| `orders` | a86fbd49 | Both changes |
|---|---|---|
| Share of direct | 58, 59, 64% | 67, 71, 77% |
| µs in the server (directly: 198 to 226) | 336, 338, 321 | 302, 293, 271 |
| Reads with several places | 0 | 103, 137 and 98, in 102,000 to 114,000 requests |
| Critical path | 3.8, 3.8, 3.8% | 4.1, 4.1, 4.2% |

So all of the gain that shows is the reads'. **Counting draws in the snapshot probes shows no gain on `shop`**, where six points were expected of dropping the probes. Runs vary by more than that,
and how many of its inserts qualify was not counted. These captures were not replayed.

The targets of 70% for `shop` and 50% for `select-only` are missed. The server's six cores are full in both, and a read by key still takes 101 to 113 µs there against about 45: two probes and the hop.

| Next | Why it is not built |
|---|---|
| Take the latest snapshot of any session for the probe ahead of a read | It halves a read's probes, and is exact. But that snapshot can be older than the session's own last request, which the timeline cannot order. |
| Send a simple write with no `BEGIN` and `COMMIT` | Not begun. |
