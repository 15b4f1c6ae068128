# Mending compared columns that chance had reached

Found by an independent model-run test of mending.

**How it showed.** An unchanged server gave `regressions` when a made-up value reached a row in one of six ways.

| The way | Cause | Fix |
|---|---|---|
| `INSERT … VALUES (NEW.*)` | Items were paired with columns one to one. `Insertion` made the same miscount for keys and defaults. | A table's star is spelled out. After any other star, an item may fill any later column. Keys from a star on are unknown. |
| A readable `EXECUTE` | `Analysis.run` called it unreadable, and found no write. | It is read there as everywhere. Chance in it, or in its arguments, excuses all that it writes. |
| A parameter's default | Only the given arguments were searched. | A call that may leave one out has the defaults searched too. |
| `FETCH` | Its variable had no source. | A cursor with chance in it steers the rest of its routine, as a condition does. |
| `CALL p(o => v)` | The parameter's name was taken for the variable. | The name is skipped. |
| A set-returning function in `VALUES` | Only a `SELECT` was asked for one. | With chance in the row, the number of rows is open. |

Treating a row with a star as a query lost: it would excuse all of a history table, and miss a `DEFAULT` beside the star.

**Cost.** After an `EXECUTE`, a default or a cursor with chance in it, whole writes are excused and not single columns.

**Tests.** `row-changes/mend-of-a-whole-row-in-values`, `mend-of-a-write-in-execute`, `mend-of-a-default-argument` and `mend-loses-track-of-a-value`.
