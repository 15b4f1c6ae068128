# A function's reversed rows were `consistent`

**Found by** an independent model-run test of the last release.

**How it showed.** `SELECT route(id) FROM parcel WHERE label = 'L1'` passed after a change from `ORDER BY n` to `ORDER BY n DESC` in the function.

**Cause.** One table with no order made the whole result's order open. The server keeps a function's order within each row that calls it.

**Fix.** Once a statement has come to rows that are ordered on purpose, by a routine, a view or a subquery, a level that joins or expands them has its order compared. `unnest` of a column, `VALUES`, a function of one row and `ORDER BY … LIMIT 1` leave it open, since they are common and no change to code reorders them.

**Cost.** Such a query over several rows with no `ORDER BY` is undecidable if the restore lays those rows out in another order.

**Tests.** The script `order-within-one-row`, and `DoubtRulesIT`.
