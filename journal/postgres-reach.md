# What a write that was not run may reach

## Problem

A write past the gateways is applied as rows, so none of the test server's code runs for it. The first rule made a run inconclusive if a
written table used changed code. Three small inputs still ended as `consistent`:

| The job | The change | Why the rule missed it |
|---|---|---|
| left a column to its default | the function that the default calls | A default had no name by which its table led to it. |
| inserted a row | a foreign key that the row breaks | Constraints were not code. |
| moved a client's row to an archive | the function that had computed the row | Only updates were compared first. |

## Options for the reach

| Option | Why not |
|---|---|
| Add defaults and keys to the table's closure | `INSERT INTO t VALUES (price(10))` calls a function that no table names. A routing trigger sits on a table that got no row. |
| Any difference at all | An added index is the commonest change, and cannot alter a row. |
| **All changes but those that provably alter no write** | chosen |

No capture has the job's text, so its reach is unknown. Four kinds of change are left out: an index that is not unique, a new grantee, a setting that
only tunes, and an object with a new name. A name is not new if the server has a built-in one like it, or if the object refers to or inherits from an old table.
The price is that a capture with one such write cannot be `consistent` after any other change. A mismatch in it is still a regression.

A statement whose text is known gets a closure over names. A table leads to its defaults, checks, indexes, triggers and policies, to its parents and heirs, and to
the children that its keys cascade to. A child does not lead to its parent: it only reads the parent's key, and with both directions most schemas are one component.

## Applying rows

- **Checks.** A row has passed its checks under the job's clock and settings. Giving the check the commit's time would serve `until > now()`, but not `at = now()`
  or a check on a setting. So checks that a stored row may fail are waived while rows are applied. A changed check is caught by the reach.
- **A failure** used to count as a regression if its SQLSTATE looked like a change's. On an unchanged server, a clock in a check and an old value under a `NOT VALID` domain gave just
  those SQLSTATEs. Voiding the whole run would lose the mismatches that came first. So the failed step leaves a note, and later differences are undecidable.
  The first note had no position. A read frees its successors once it has its snapshot, so the note overtook an earlier real mismatch and excused it.
- **Tables with no key** took one scan for each row, so that 5,000 updates in 20,000 rows ran into the limit for a statement. One scan now finds the rows of a whole step.
  Rows that the step itself made need another, and the look-ahead shrinks if that keeps happening.
- **Commit times** in the stream are the origin's if a replication tool wrote. The plugin does not say which commits have an origin. The stream's order and the server's time of sending
  bound the true time, so the recorder keeps each within those. One that is ahead gets the previous commit's time, since an event that frees locks must not be dated late.
- **A lost upsert** logs a row and takes it back. The physical log showed a write that the stream lacked, which made a gap. A whole stream now decides.

Still open: a job that locks a row and writes nothing, or rolls back, leaves no row change. A lone client that skips that lock gets a false mismatch.

## Other changes that were listed as missed

| Change | Now |
|---|---|
| Authentication | Methods are compared with production's. Addresses and salted passwords differ between any two sites, so those are compared with the restore only. |
| A capture in formats 1 to 3 | It cannot tell its own noise from a regression, so it needs one consistent run first, like a restore that left something out. |
| A sum of floats | A tolerance is unsound: the rounding error follows the sum of the magnitudes, which no result shows. So the size is not weighed, and accepting does not cover changed code. |
| A statement prepared before the capture and never run | Not done. The gateway knows its text, but not whether it still works on production, and every pooled session would record its whole cache at the start. |
| First causes that race | Not done. The store compares each commit's keys with production's. PostgreSQL would need a trigger or decoding on the test server, and either alters the times that a replay measures. |
