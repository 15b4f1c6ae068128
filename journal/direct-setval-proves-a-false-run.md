# A `setval` past the gateways proved a false run of draws

**Found by** a review of [the fix for a restart](bounds-from-before-a-restart.md). Two loads behind such a `setval` were a regression on an unchanged server.

**Cause.** The gateway kept its lower bound, and one load's draws happened to fill the room above it.

**Fix.** If another statement has ended with a value in that room, the bound proves no run.

**Left open at first.** The other statement may still be running: `ordering/direct-setval-beside-a-longer-load`. Its draws would have to equal the step back exactly.
To read the sequence would lock it. To distrust a bound beside any running statement would put ordinary concurrent loads in doubt. The log does not tell a `setval` from a draw.

**Second fix.** The rows outrank the bound. If a statement's row changes or its result have a drawn value outside the run, the stop drops the run and takes the values from those rows, or doubts them.
That does not depend on how the bound went stale, so it also covers another gateway's late news.

With neither, it was first left as a limit. The surviving rows could refute the run too, but that is a scan of production for each table that any bulk load wrote, to guard against a coincidence.
To compare all counted draws with the distance moved takes another pass over the capture, and misses a step back that uncounted draws make up for.

**Cost.** The stop reads the row changes of each statement that drew several values. That was not timed.

**Tests.** `ordering/direct-setval-proves-a-false-run`, `direct-setval-beside-a-longer-load`, `returned-keys-refute-a-run`, `PositionsTest`.

## With neither row changes nor RETURNING

One of those two reasons was wrong. The stop saves the surviving rows of every changed table anyway, so they cost production nothing more. But they cannot refute a run whose rows were updated or deleted. So counting refutes it, and they only supply the values.

| Option | Why not |
|---|---|
| Compare a sequence's draws with its distance over the whole capture | One `TRUNCATE … RESTART IDENTITY` would cost every load its proof, and any failed insert would hide a step back. |
| Keep that account in the gateway | It sees only its own sessions, and has recorded the first load before the second ends. |
| **Count only the statements that ran beside the load** | Chosen, as `objects/FalseRuns`. |

Their draws must fit between their lowest bound and their highest value. That always holds of a sequence that only goes forward. A statement that found no room above any bound says so in its record, which refutes the runs beside it too.
In `ordering/direct-setval-beside-two-plain-loads`, `regressions` became a run with nothing undecidable.

**Cost.** Two more passes over the raw records, and an entry for each such run. Only a capture pays that has a load whose bound no probe gave, and whose keys no rows show. It was not timed.

**Still open.** No probe counts the draws of a statement that failed or passed no gateway (`ordering/direct-setval-beside-direct-draws`).

## Draws that nobody counted

That case is closed from the other side. A `setval` takes a transaction ID and is always logged. So the trail marks each commit that changed a sequence, and if no gateway recorded one of them, no remembered bound proves a run.
The values then come from the surviving rows, or are in doubt. Draws past the gateways may have the same effect, since the WAL does not tell them from a `setval`.

A `setval` whose transaction rolls back is still missed. Counting rollbacks too would catch failed inserts, whose IDs no probe shows.

## A `setval` that rolls back

That gave `regressions` (`ordering/direct-setval-is-rolled-back`). So would one that commits from a savepoint, since its record has no transaction ID.

| Option | Why not |
|---|---|
| Count every rollback that moved a sequence | One failed insert in 32 logs a draw, so ordinary captures would lose their proofs. |
| Excuse a rollback for each recorded failure | Rollbacks to savepoints look the same, and an excuse can go to the wrong ID. |
| Count only rollbacks that wrote no row | It misses the likeliest case, a script that loads rows, sets the sequence and fails. |
| **Read the value in each of the sequence's records** | Chosen, as `SequenceMoves`. |

"The WAL does not tell a `setval` from a draw" is true of one record, and wrong of two: each draw logs a value beyond the last. The first record is compared with the position that the start gave the gateways, plus the 32 values that may have been logged ahead.
Each part keeps only the ends of a sequence's stretches in one direction. The stop sorts them by their place in the WAL, so parts may overlap.

A client's own `setval` in a savepoint now counts as unrecorded too. That costs a load its proof, and the surviving rows then give its keys. Nothing was timed.
