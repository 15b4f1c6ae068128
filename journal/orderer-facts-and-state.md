# The orderer's facts, and the stamper's state

## Problem

Assembly, merging and stamping all wrote the same transaction, statement and session, on three threads. `CapturedTransaction` had 45 public mutable fields, and `Action` 25.
Each queued event was a lambda, so nobody could save the pass's state between two segments. The packages of `order` used each other, and so did those of `analysis`.

## Options

| For | Option | Result |
|---|---|---|
| The stamper's state | A wrapper that points to the facts | The facts would be immutable in depth, but nearly every line of the rules changes. Not built. |
| | A subclass | No further object, and no visible line between the two. Not built. |
| | **A final `stamping` field on the facts** | Only the uses of state change, and each shows. `LayersTest` keeps assembly and the merge away from it. |
| A session's state | The same field | Its trackers use `Action`, so they would all have had to lie in `model`. |
| | **A map in each stage** | One look-up more. `ConnectedSessions` also lists all that a seam must save of sessions. |
| `Schema`, which runs the walk that uses it | An interface with one implementation | Fifteen callers would wire it. Not built. |
| | **One package** | `walk` has over 40 files. |

Assembly fills a `TransactionDraft` and freezes it. Events, late doubts and expiring doubts are records. Thirteen trackers share `Tracker`. In `analysis`, five classes were both
a statement's facts and the code that finds them. Each is now a class in `effects`, and its finder lies above that.

## Checks

`bench/postgres-order` hashes all requests, the summary and the indexes. The hash is that of 48cd55a3 for 13 small streams, after each of the two commits (a75f9323, e6717dd2),
and for five of 0.5 to 1.4 million requests at 87b508f3. None of those streams has a two-phase commit or a transaction from before the start. Only cases cover them.

Two things changed on purpose, and no hash shows either:

- Assembly set a session's `settingsInDoubt` when it dropped an early transaction, while the stamper could be reading it. That is now a fact of the session's later transactions.
- A write that runs at its commit had 0 for its latest end. It has the true bound.

## Cost

Stamping `shop` takes 3.3 µs a request (3.0 to 3.6) where it took 2.9 (2.5 to 3.2). That includes [the later changes](stamping-without-rows.md), and the ranges overlap.
The likely cause is the further object for each statement and transaction, since that thread waits for cache misses.

## What a seam still lacks

Nothing is serialised yet. `Timeline`, `StepBatches`, `SerialStage`, `UnseenLockers` and `StoredTimes` hold lambdas that wire them, and `Effects` two suppliers. A seam must name those by key.
`SessionTotals` is written ahead of the order, and may be read only once a session or the streams have ended.
