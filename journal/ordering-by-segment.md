# Ordering by segment

## The problem

The ordering pass began at the stop, and looked ahead freely: at the last catalog, all statements, all row changes and all records. It took 313 s for 39 million requests.
To run while a capture records, its output for a segment may depend only on the manifests so far, and must be as exact as before.

## Decisions

**Hold records back, and keep the questions.** The first plan was to answer each look-ahead conservatively near a seam: count an unexplained ID as a locker, and a draw as no run.
That adds doubts at every seam. Instead a step takes only what ended before a seam that all horizons have passed. `FalseRuns`, `UnseenLockers` and `LateEnds` then run unchanged, over the last few manifests.
It costs up to one block of lag, and a whole segment if a transaction outlasts the gateways' second of waiting.

**Marks, and no buffer.** A segment must be whole blocks below the lowest open place. Holding settled steps until all earlier ones are settled needs memory for the longest statement.
Splitting stored blocks needs them read back. So places between two marks have batches of their own. With a mark only at the end of a step, a busy server's segment would always wait for the next one. A second mark, 2 s earlier, gives a lag of 2.0 s.

**One schema, changed in place.** A new `Schema` for each version would give open transactions other `Table` objects than later ones, and tables are compared by identity.
So each table is defined anew and keeps its bits and lines. A table that loses its key touches the whole of the same line. One that is no longer traced goes on amending its old lines.
Only a change that moves rows to other objects withdraws.

**Later objects by the time at which a transaction began.** Switching readers a segment after writers would leave a new statement wide for 20 s. With a time on each line it is narrow in the segment that first has it.
The fence is extra touches on whichever step comes first, since a step of its own would need a session.

**Old values forward.** The backward scan kept nothing for a row that is only inserted, but needs the log's end. The forward one stores 24 bytes for each followed cell in a table that is up to 75% full, and the base's rows too. It is the only one now.

**Long readers in parts, between statements.** A part is a transaction of its own for the stamper, and the first stays open until the last ends. The stream keeps its strict horizon too, so a salvage and a whole order are as before.

## What was not built

**One long statement.** A gateway knows a pinned query's snapshot while it runs, so a step could bind it in its place and a later step could run it.
But the replay would then run an hour's report an hour late, and its session's next request holds the plan's fence. That moves the wait from the order into every later replay.
What should work is to run it early and judge it late: one step starts the query and ends at its Bind, and a later one compares the kept answer.
That needs a digest that does not depend on the directions, a watchdog with no captured time, and a cancel for a query that production cancelled.

**Checkpoints.** The state has caches keyed by identity, effects that point into the schema, and mapped files. They [came later](checkpoints-of-the-orderer.md).

## Results

One manifest gives the same requests as before on all seven saved streams, byte for byte. In segments of 20 ms and blocks of 8 records:

| Stream | Segments | Undecidable, whole and in segments | Critical path, whole | In segments |
|---|---|---|---|---|
| `commit-behind-a-rollback` | 37 | 103 | 669 | 670 |
| `depot` | 151 | 0 | 508 | 509 |
| `procedures` | 44 | 39 | 593 | 593 |
| `queue` | 50 | 3 | 723 | 723 |
| `shop` | 147 | 0 | 265 | 279 |
| `write-behind-an-unseen-commit` | 30 | 82 | 905 | 912 |

On real servers, with segments of 50 ms and slowed clients, the 61 scripts with row changes and 32 generated seeds of all kinds passed, and none was withdrawn.

Processor time in µs a request, from `bench/postgres-order`. Each is one run, the second round in its JVM, on four cores that other work shared. The inputs are so small that compiling dominates, so only the ratios mean anything.

| Load | Requests | Before | Whole | In segments |
|---|---|---|---|---|
| `shop`, segments of 4 s | 88,649 | 119 | 157 | 108 |
| `depot`, 4 s | 115,869 | 140 | 145 | 128 |
| `orders`, 10 s | 246,743 | | 115 | 88 |

The eleven segments of `orders` took 0.5 s for the first, and then 1.4 to 2.1 s each, with no trend. Five samples of the live heap, which holds the input too, gave 125, 131, 151, 119 and 159 MiB.
That window is too short to show flat memory, and 100,000 requests a second on 8 cores has not been measured in segments.

## Wrong guesses

- The graphs of a whole order and of a chain were expected to have the same conflicts. A chain has fewer: a look-up does not know values that a row gets later. So the test gives the chain all row changes at once.
- That comparison was expected to catch a missing fence. It does not, since the saved streams order those requests through other edges. `StepOutputTest` does.
- A saved stream had only the blobs that its build read, and broke when look-ups reached further. Small bases are now saved whole.
