# xmin used without its name

Found by an independent model-run test of clients, as `regressions` on an unchanged server. It came with 08d7baf1.

- **Cause:** A version counted as harmless if its name appeared nowhere else.
- **Fix:** A subquery's whole row, a list of column aliases and ORDER BY a position are in doubt again.
- **Cost:** Any position counts, also another column's.
- **Test:** `events/xmin-in-a-json-row-is-a-regression`, which failed before the fix.
