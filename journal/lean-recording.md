# Recording that production can afford

## Problem

On 32 cores `shop` kept 35% of its direct rate while it was recorded. A request took 301 µs in the server instead of 153, and 216 µs in the gateways.
The floor is a relay that only copies bytes. The aim was 1.5 times its processor time, server included.

## What each change gains

One gateway process drew a design at random every 0.4 s, with one change turned off. Runs of 6 s in turn had shown nothing: other work on the machine moved them by 25%.
Figures are µs for each *query* of `shop`, with the writes' time spread over them: 16 sessions, four busy cores, about 600 commits a second, 9 s for each row. Differences under 10 are noise.

| Design | Server | Gateway's workers |
|---|---|---|
| All changes | 431 | 129 |
| Each text is read anew if its comment differs | 457 | 194 |
| Every probe reads everything | 456 | 132 |
| Sequences are probed through arrays | 455 | 130 |
| Only a read by key goes in one flight | 445 | 135 |
| No query is ever bound again (wrong, as a bound) | 413 | 122 |

Lean probes alone take prepared `select-only` from 85 to 76 µs in the server.

These were not timed one by one: descriptions and sort keys are worked out once, regular expressions are tried only at their first letters (`Cue`), a plain statement skips
three of those searches, and a simple write's replies reach the client in one packet. With the shapes, they took the workers' time outside the kernel from 98 to about 40 µs a request.

## Which queries go in one flight

[An earlier entry](postgres-gateway-speed.md) chose by form alone, for fear of running a slow query twice. But form cannot tell that a join is brief. So form now decides only that a second run is harmless (`PlainQuery`),
and the server's own clock that it is brief (`Brevity`): three timed runs under 0.5 ms, and one more after every 128. The gateway's clock would not do, since it includes the wait for its own loop.
A brief query that is slow once may still run twice, and then has to prove itself again.

Two faults of the old rerun came to light, which joins would have made common:

- A migration that waited for the first try's lock comes ahead of the second. Its Bind then failed with 0A000, which a simple query can never get directly. The statement is now parsed again, and a missed try's columns are dropped too.
- A try that missed and then failed lost the rows ahead of its error. Up to 64 KiB of them are now kept.

**A mistake, found by an independent model's reading.** To look each table up only once, the probe took its name as a `regclass`, which fails for a name that is no table. `IS DISTINCT FROM t.unit` passed for one, so a client could get the probe's error.
The probe uses `to_regclass` again, and first asks whether a named schema is open to the user. The figures here are from before that fix, which adds a look-up for each table.

## Misses

A query is bound again if any transaction ends between its probes. For a statement with literals, its planning lay between them. From 1,000 commits a second it is now bound twice, and only the second Bind,
which finds the plan, is probed. Beside a loop that made 23,000 commits a second:

| Design | Server | Workers | Tries that miss |
|---|---|---|---|
| Planned ahead of the probes | 630 | 181 | 64% |
| Planned between them | 690 | 199 | 68% |
| The same, and only reads by key in one flight | 652 | 200 | 66% |
| No query is bound again (wrong) | 402 | 111 | |

At 600 commits a second the second Bind broke even (422 and 123). At this rate, one flight for joins loses a little, and misses are a third of all the time.

## Where it stands

The relay and the recording gateway ran side by side at one paced rate, so that both met the same noise. Cells are server + proxy, in µs a request. The server's include decoding the row changes, and the gateway's its compiler.

| Load | Relay | Recording | Ratio |
|---|---|---|---|
| `shop` | 233 + 51 | 349 + 173 | 1.84 |
| `select-only`, prepared | 80 + 43 | 109 + 84 | 1.58 |
| `select-only`, simple | 109 + 38 | 145 + 87 | 1.57 |
| `tpcb-like`, prepared, two runs | 125 + 55, 112 + 52 | 190 + 134, 182 + 129 | 1.80, 1.90 |
| `tpcb-like`, simple | 151 + 51 | 239 + 140 | 1.87 |

On 32 cores, bb743b3 and a8694d5 took three turns at `bench/postgres cost --rounds 1 --seconds 5 --clients 32`. The host took time from the older build's second run.

| Share of the direct rate | Before | Now | A gateway that does not record | Aim |
|---|---|---|---|---|
| `select-only` | 53; 44; 52% | 57; 54; 56% | 73; 69; 73% | 75% |
| `tpcb-like` | 59; 69; 60% | 64; 64; 65% | 76; 71; 73% | 72% |

Those clients wait for each answer, so the hop alone takes all that the aims allow. `shop` keeps 39 to 44%, against an aim of 65%.

**So these aims are missed, and that of 1.5.** What stands in between:

- Two probes are the least that prove a snapshot. Each is a whole run of the executor, whatever it reads.
- Decoding and following the log take 14 µs of the server for each request of `shop`, and 8 of the gateway.
- Misses grow with the rate of commits. Only a replay that settles a read's place by itself could do without them.
- The gateway's profile is flat: no method has a tenth of it.

| Not built | Why |
|---|---|
| Encoding on the workers | The main loop takes 3 to 4 µs a request, so it is full only at about 250,000 a second. The work would move and not shrink. |
| More than eight workers, or fewer | At 80 µs a request, eight should take 100,000 a second. In a run on 32 cores, 8, 4 and 2 workers gave the same rate for 300 to 379, 293 and 232 µs a request. But its host took over half the processor time away, so that decides nothing. The commit "Try the gateway's designs by switches" has the trial. |
| Snapshots as deltas | Writing all of a record's numbers is 4% of the gateway's samples. The server's cost for a large snapshot would stay. |
| A recent snapshot of another session in place of the first probe | It pays only where next to nothing commits. |

## Pile-ups

With 2,000 open writers two probes take 700 µs. A limit on a snapshot's size alone would end a capture for a moment's queue that costs nothing. So `PileUp` counts the IDs of snapshots with over 1,000,
allows a third of a core for them, and ends all probing once they have taken more for 15 s. Beside 2,000 prepared transactions, 16 readers then went from 1,000 reads a second to 13,000.

**A wrong guess:** at first a second's work was enough. That refused a capture of `hot-row` with 6,000 sessions at 25,000 requests a second, which connect to cold gateways all at once.
With the guard off, on 32 cores, one run each:

| | Requests a second | p50, ms | p99, ms | Open writers |
|---|---|---|---|---|
| Direct, 10 s | 24,800 | 0.58 | 23.5 | up to 6 |
| Recording on cold gateways, 20 s | 23,800 | 40 | 576 | over 1,000 for about 6 s, and then under 11 |
| Recording, the next 15 s | 24,900 | 1.03 | 26.8 | 128 at first, and then under 11 |

With the guard on, 6,000 sessions at 3,100 requests a second on 4 shared cores gave no gap in two loads of 25 s, in one run, although p50 reached 450 ms. The full rate was not run with it.

So such a queue clears by itself, and only one that lasts may end a capture. Warm gateways add 3 ms to p99, against an aim of 1. Cold ones do harm for ten seconds: a start rehearses only on sessions that are open already.

## A failed write's block

The gateway's own block around a simple write stayed open until the gateway had read the error, so `idle_in_transaction_session_timeout` could end the session. A Sync now comes ahead of the `COMMIT`,
which therefore always runs, and rolls a failed write back. A Flush behind the last Sync would have been cheaper by one packet, but also stops `idle_session_timeout`. The test is `proxy/failed-write-is-idle-in-transaction`.
