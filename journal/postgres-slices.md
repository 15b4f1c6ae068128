# Slices on PostgreSQL

## Problem

A whole replay is bound by one server. The store's slices did not carry over: sessions have state, commits are known by transaction ID and not by
request, the server computes the digests, and row changes do not show everything.

## What the stop notes

The ordering pass is the one place that knows both a transaction's ID and its steps. It writes one small record for each transaction, and the statements
that change a session. A cut is then "the commits whose step comes before this request", and never a position in the log, whose order is not the one that snapshots see.

[The store's journal](slices.md#where-a-slice-ends) rejected a computed end, because nothing cheap gave it. These records give it.

## Other slices' transactions

| Option for those that begin after the slice | For | Against |
|---|---|---|
| Apply their rows, as on the store | They cannot go wrong. | They take no locks. Applied rows can cover a wrong write, so the slice must stop at the cut, compare, and read its late commits back. |
| **Run them, unjudged** | Up to its end, the slice is a whole run. One comparison does, by the code that ends a whole run. | The database cannot go on to the next slice. |

Only the second was built. It has one hole, found while designing: a wrong row can be read by the next slice's request and be overwritten before the comparison. The next
slice has production's row there, so neither slice would report it. Such a request's difference therefore makes the run inconclusive. `slices/tail-reads-a-wrong-row-that-is-overwritten` has that case.
Bloat, leaks and damaged indexes build up over the requests that a slice exists to skip, so only a whole replay can show them.

Transactions that are open at the start cannot be run, since their snapshots are gone. They are applied as rows at their commits.

## Digests at a cut

| Option | Against |
|---|---|
| Compare a slice's end with the next one's start | A difference may be a regression or a wrong cut. |
| Compute the server's hash in Java | It needs each type's text and the base's rows, on every version. |
| **Take one database through all cuts, and check its end against production's digests** | It is serial. |

## Sessions

Parsing a `SET` into a value would have to know each setting's rules for lists and quotes. So the statements themselves are repeated, the last for each setting, in their order. Two
things are easy to miss. A `SET LOCAL` or a rolled-back `SET` still leaves a custom setting defined, so that it reads as empty and not as null. And a `PREPARE` may depend on the
search path before it.

All else that a session may keep pins the cut, and what row changes may not show refuses the capture. The final digests alone would not do: a row that is put into an
unlogged table and deleted again leaves them right and a cut wrong.

## Checks

`SlicesIT` passed on seeds 1 and 2. It failed, as it should, when earlier transactions' rows were not applied, and when settings were not repeated.

All 233 scripts were also captured with row changes, by a temporary change to their runner, and replayed unchanged, whole and in four slices:

| Whole | Sliced | Scripts |
|---|---|---|
| consistent | consistent | 124 |
| inconclusive | inconclusive | 69 |
| regressions, from an upgrade | regressions, with as many mismatches | 1 |
| consistent or inconclusive | refused: 21 for schema changes, 6 for tables with no replica identity, 5 for unreadable code, 3 for notifications | 35 |
| refused | refused | 1 |
| inconclusive | consistent: its two undecidable requests matched | 1 |
| consistent | inconclusive | 2 |

No sliced run had a false regression. Of the last two, one had a key whose domain has no equality of its own, which is fixed. In the other, a statement in doubt had met the lock of a
transaction that was open at a cut. Among the 69, three more stopped in the search for cuts: one for such a key, and one each after an index was dropped and a partition detached concurrently.

What went wrong on the way:

- A session's CONNECT was noted at place 0, so a slice connected some sessions twice. No verdict changed. It showed as old databases that stayed in use.
- Agents knew only the test databases from their start, so every try on an added one failed and ran again on the first. The verdict hid that. `up` now restarts them.

## Speed: slower than a whole run on a short capture

pgbench's `tpcb-like` at scale 20 for 40 s gave 676,502 requests. Four test machines had 4 cores each, with PostgreSQL 15, a gateway and an agent. The command and the recorders were on
a fifth, with 8. Syncs were on, the runs alternated, and all were consistent.

| Seconds from command to verdict | | | |
|---|---|---|---|
| Whole, on one server | 41.4 | 33.3 | 34.9 |
| Four slices, on four | 64.8 | 61.5 | 53.2 |

**These are only a hint.** The machines had steal, 58 s of it on one over the whole session, and each sliced run had one or two more tries than slices.

The cause is clear all the same. In one more run, a restore took 3 to 6 s and the first slice was finished 8 s after its restore, against 25 to 32 s for the whole replay. But the search for cuts took
17 s after its own restore, and the last slice was still applying row changes 7 s after its. The server's statements for a batch took 0.1 to 0.5 s, so much of that time is probably the command's, which parses every change on one thread.
That was not profiled.

The search grows with the capture, so the gain stays small at any size until it is cut. None of these was tried:

- Keep the cuts' digests with the capture, so that only the first run searches.
- Search while the slices run. Only their verdicts need it.
- Parse on many threads, and update the digests from the rows that each batch replaces.
