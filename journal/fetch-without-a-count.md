# A FETCH without a count was no limit

Found by an independent model-run test of this round's changes.

**How it showed.** `ORDER BY random(), id FETCH FIRST ROW ONLY` gave `regressions` after a harmless change.

**Cause.** The parser listed a limit only by its expression, so the analysis took the order to decide no rows.

**Fix.** The parser gives such a clause its count of 1.

**Tests.** `judging/fetch-first-row-is-no-limit`.
