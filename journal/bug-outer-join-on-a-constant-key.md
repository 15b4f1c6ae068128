# An outer join on a constant key was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** `SELECT c.name FROM parcel p LEFT JOIN courier c ON c.id = p.courier AND c.id = 1 LIMIT 1` gave a name in production and NULL in the replay.

**Cause.** The `ON` was taken to fix the row of `courier` for all results. An outer join shows either that row or nulls. So it does for a subquery of one row.

**Fix.** A source that may be absent is fixed only once the sources that decide its presence are, or if a later condition or an equal key shows that it is present in both rows or in neither.

**Tests.** The script `outer-join-shows-a-row-or-nulls`, and `DoubtRulesIT`.
