# Passive reads

## Problem

With its server on cores of its own, production kept 65 to 77% of its rate on ORM loads while it was recorded, and 44% on `select-only`. The target is 80%.
On separate machines `orders` kept 57%, its server sent 2,000 bytes a request against 260, and most reads seemed to take two round trips.

## Round trips

`bench/postgres-round-trips` counts them behind a relay that delays each packet. With 12 ms and 60 open writers, 531c9353 gave no figures: its second flight for every read passed the brake's limit of 10 ms, it seems, since no probe was sent any more.

| Cause, found by that count or by reading | Change |
|---|---|
| A statement's first run is pinned until one takes under 10 ms, and that time included the round trips. With a distant server no read ever left its pin. | It goes by the server's clock, less the measured trip. |
| Reads through views and stable routines were always pinned, by a guess from their words. | The gateway analyses frequent queries as ordering does. |
| A call of a volatile routine was pinned, which tells nothing, and held its transaction's locks over a round trip. | It is not pinned. |
| JDBC sends `BEGIN` as a Query, with the first statement right behind it. The gateway waited for its answer. | It is recorded as it is sent. |
| `SELECT … FOR UPDATE` counted as a write, and had about ten probes where its table has a trigger. | It has none for sequences. |
| JDBC changes to binary results after five runs. The new digest looked like a changed row, which makes a read hot. | The formats are part of the key. |

With the first three changes, `orders` took 1.03 round trips a statement, against 0.94 directly. `BEGIN` was most of the difference. Its server sent 1,140 bytes a statement, against 139.
With all six, `shop` took 1.00 against 1.01, at 12 ms. A wide read still takes two. Each is one run, and `orders` was not counted again.

**A probe's reply is still 8 bytes for each running transaction.** PostgreSQL has no function for the difference of two snapshots. One in SQL would work on each ID, which costs the server more than sending it. That was reasoned, and not timed.
So the bytes fall only with the number of probes.

## What bounds a read with no probe

| Option | Outcome |
|---|---|
| A connection that samples snapshots | It costs a connection and steady work, also where nobody reads. Not built. |
| **The latest snapshot of any session's probe, as the lower bound** | Writes bring thousands a second. Where none has gone for 1 ms, a read brings its own. |
| The next such snapshot as the upper bound | It comes a round trip later, so the interval is half as long again. Not built. |
| **The time of the answer as the upper bound** | A commit is dated no later than it began, so one that the read saw is ahead of that time. |
| That time from earlier readings of the server's clock | After a forward jump, another gateway would date a commit behind a read that saw it. So a batch of records waits for a later reading. If none comes in 0.2 s, an earlier one has to do. |

The row changes then say whether any commit in the interval touched what it read. Mostly none did, and the place is exact.

## A session's reads overlap

An earlier trial had 54 false mismatches in 206,000 requests, since a read was tried only after its session's previous one had ended. But cuts, slices and the replay all take a session's transactions to follow each other.

| Option | Outcome |
|---|---|
| Put the second of two uncertain reads in doubt | Reads in a row often meet the same commit, as an order and its lines do. That would make ordinary loads inconclusive. |
| Let transactions overlap | It changes spans, crossings and resuming. |
| One probe behind each read, which is the next one's lower bound | No overlap, and half of the gain. |
| **The later read's early tries become steps of the earlier transaction** | The replay keeps its searches by number, and a cut is kept out of that span. It is needed only where both reads are uncertain. A mutant that forgets those tries gives false mismatches in `PassiveReadsIT`. |

Anything else that a session does ends its reads there. A probed statement does that exactly. An unprobed one, such as `COMMIT`, leaves a read in doubt if a commit follows that it could have seen.
Holding that `COMMIT` back would be exact, but a migration that waited for its locks would then be ordered ahead of it.

**A mistake, found by an independent model-run test.** A statement in a pipeline begins no earlier than the one before it has ended. But an unprobed read's end was the time of its reply, which waits for the whole pipeline.
So a write behind it was dated later than its own snapshot, and other sessions' reads ended ahead of commits that they had seen: 181 false mismatches in 60,000 requests.
Such a read now ends at its start, for that purpose. The test is `ordering/write-behind-a-passive-read-is-a-false-mismatch`.

## Which reads

A guess from the words cannot see `now()` in a view, or a policy. So the gateway loads the capture's catalog, and runs the ordering's own analysis on one thread beside its loops. A query took 4 to 100 ms there, with the quick compiler.
If ordering finds a read to be something else after all, it is in doubt, and is not replayed if it may write.

The chance that a read meets a change is its result's rate of change times its interval. It must be under 0.5%. So a row that changes three times a second is read passively on a local network, and with probes from 25 ms away.

## Figures

531c9353 and the new build each had a server on the same one core, and a gateway on three others. They took turns flat out, with 32 sessions, or 16 of pgbench. The machine was busy, so rates moved by half, and only processor time is given.
Cells are µs a request, in three runs of 10 s and 4 s. The last two rows are one run each.

| | `orders`: server | Gateway's workers | `select-only`: server | Gateway's workers |
|---|---|---|---|---|
| 531c9353 | 382, 434, 452 | 161, 154, 162 | 149, 145, 131 | 84, 79, 75 |
| With all changes | 340, 373, 346 | 152, 139, 136 | 99, 85, 78 | 65, 60, 58 |
| Through a gateway that does not record | 240 | 75 | 54 | 39 |
| Direct | 235 | | 58 | |

By the server's time, `orders` goes from 54% to 68% of direct, and `select-only` from 40% to 68%. **The target of 80% is missed.** The changes were not timed one by one.
47% of the statements of `orders` had no probe, and about 87% of `select-only`. At these rates of 2,000 and 8,000 a second, the one probe in each millisecond is a large share.

On 32 cores, `bench/postgres-job orders --server-cores 6 --clients 96 --warm-up 5 --direct 3 --seconds 6 --rows 5000` ran three times with each build. The host took much of the processor time from five of the six runs, and each window of 6 s included the analysis.

| | 531c9353 | With passive reads |
|---|---|---|
| `orders`, share of direct | 57, 65, 61% | 50, 43, 62% |
| `select-only`, share of direct | 30, 53, 40% | 69, 37, 46% |
| `orders`, reads with several places | 1, 15 and 3 | 24, 5 and 40, which is under 0.05% of its requests |
| Its critical path | 1.6, 2.1, 1.7% | 1.6, 1.9, 1.6% |

So those runs show no gain in the rate of `orders`, and two of them a loss.

## What stands in the way

- Each write has two probes, and two more where a trigger may draw from a sequence. A read behind a write has one.
- Decoding and reading the WAL are in the server's time.
- Simple writes still go in a block of the gateway's own, and SQL text is read as before.

## What it costs

- A wrong result passes if it is right for another of the read's places. A hot row that is read with an argument that never repeats looks cool, and `PassiveReadsIT` is built on that. A planted stale read still gives `regressions` there.
- Fewer probes order fewer commits. A statement that sees only the later of two unordered commits can be undecidable, and such pairs are now more common. That was not counted.
- A routine that begins to write in mid-capture makes the passive reads of it in that segment undecidable.

## The brake

A pile-up took 15 s to end probing, because [6,000 sessions on cold gateways](lean-recording.md#pile-ups) queue for 6 s and recover. That excuse now holds only for a gateway's first 30 s.
After them, probes that list IDs for over two cores end within 2 s. Only a unit test shows that.

## A Bind without its Execute

An older false mismatch had the same root: a time that was no bound of the moment that it stood for. Outside a block, no probe may run ahead of a Bind whose Execute comes later, since that would begin a pipeline.
Such a query was placed by the time of its Bind. But a commit is dated when it is sent, so one that showed only after the Bind was ordered ahead of it. 531c9353 had 19 false mismatches in 46,093 requests.

| Option | Outcome |
|---|---|
| A doubt beside each commit that may not have shown yet | Cursor libraries bind like this, so ordinary loads would be inconclusive. Not built. |
| Borrow another session's snapshot | There may be none since the session's last statement. Not built. |
| **Bind the probe ahead of it, and run it with the client's Execute** | A Bind takes the snapshot, and begins no pipeline. The query then lies between two snapshots, and gets its tries. |

That probe reads the clock only as it runs. So its snapshot is dated at most 50 ms behind the Bind's answer, which assumes that the gateway's clock lags by less.
The test is `ordering/flushed-bind-is-a-false-mismatch`.

## In turn, on an idle machine

`bench/postgres-job LOAD --server-cores 3 --warm-up 15 --direct 8 --seconds 15`, with four loads side by side on 8 cores each. Figures are medians of three runs, with their ranges. The new build's lows all come from one run whose host took cores away.

| Load | Recorded a second, 531c9353 | efce76df | Share of direct, % |
|---|---|---|---|
| `select-only` | 26,215 (25,186 to 26,815) | 34,618 (23,734 to 37,026) | 50, then 75 |
| `orders` | 12,535 (11,541 to 13,507) | 13,530 (13,479 to 14,213) | 62, then 73. Its direct rate was 8% lower, which flatters that. |
| `advisory` | 3,367 (3,187 to 3,416) | 3,675 (3,019 to 3,854) | 59, then 68 |
| `pipeline` | 699 (644 to 701) | 693 (611 to 747) | 39, then 39 |

All the ranges overlap. [Single runs](lateness.md#on-a-quiet-machine) had suggested that `advisory` and `pipeline` had got slower, which these do not show.
Two figures are worse. The stop of `pipeline` took 11.5 s (11.4 to 13.5) against 9.0 (8.1 to 9.6), and `orders` had 137 placed reads against 7. The 18 replays were `consistent`. `orders` was not replayed.
