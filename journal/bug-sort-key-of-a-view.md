# New ties in a view's computed column excused another order

**Found by** an independent model-run test of verdicts.

**How it showed.** On 18 a view's score tied for all rows, a list came in reverse, and the run was `consistent`.

**Cause.** `OrderBy.sortsOnCalls` saw only the client's outermost select list, and no operator.

**Fix.** `ComputedColumns` follows columns by name through views and subqueries. Taking every view with a call as computed would have made ties on its plain columns undecidable too.

**Tests.** `judging/upgrade-collapses-a-views-sort-key` and `SteadySqlTest`.
