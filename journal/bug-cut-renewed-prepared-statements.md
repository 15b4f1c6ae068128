# A cut prepared statements anew in another schema

**Found by** an independent model-run test of resuming. After `ADD COLUMN`, an `EXECUTE` that production refused gave rows. After `DROP COLUMN`, a statement that was never run again ended the run.

**Cause.** A slice repeats a session's `PREPARE`s at its cut, and required each to succeed. Only a change of a name's type was an obstacle.

**Fix.** A use that depends on the old plan keeps cuts away, back to its `PREPARE`: one that failed in analysis, or a `DEALLOCATE`, behind a schema change. A repeated `PREPARE` that fails ends the slice only if the statement is then missed.

**Not chosen.** An obstacle at every migration beside a prepared statement, which would end the cuts of most captures.

**Cost.** Fewer cuts around such uses.

**Tests.** `slices/cut-renews-a-stale-prepared-statement`, `slices/unused-prepared-statement-ends-a-resumed-run` and `slices/stretch-meets-stale-prepared-statements`.
