# Sorts, groups and names that hid chance

Found by an independent model-run test of the narrower doubts, and by trying its leads. Each left a column of chance in no doubt, so an unchanged server could give `regressions`.

| How it showed | Cause | Fix |
|---|---|---|
| `row_number() OVER ()` over a sorted subquery, beside a window that sorts by `random()` | The subquery's order was trusted, though another window sorts the rows first. | A window that relies on that order depends on all that the level's windows sort by, and each of those sorts must fix an order. |
| The same among aggregates, from PostgreSQL 16 on | A plan may sort the rows once, for an aggregate with `ORDER BY` or `DISTINCT`. | The same rule. For a capture of 15 an upgrade really changes such a result, so it stays a regression. |
| A window or a `LIMIT` over `GROUP BY CUBE (id, town)`, sorted by `id` | A key was taken to fix the row, and a `NULL` to be one group. | Behind grouping sets, rows are alike only in the very expressions that they are sorted by. |
| A column with no label, used as `timezone` or `"case"` | The analysis lacked those names. | `ColumnNames` has the server's rules. |
| `GROUP BY ((k, town), town)` | Only the outer brackets were flattened. | All are. |
| `pg_snapshot_xip`, or a set-returning function written as a field | It was taken to give one row, so the number of rows was in no doubt. | Fields count as calls, and the list of built-in ones is whole. |

Taking an unlabelled column for any name lost on paper: `ORDER BY id` would then depend on each of them.

**Cost.** `row_number` over `ROLLUP` is in doubt even if no grouped column can be `NULL`. Only that column is.

**Tests.** `judging/rollup-sorted-by-a-key-has-ties`, `judging/one-window-reorders-another`, `servers-name-for-a-column-hides-a-doubt`, and `AnalysisIT`, which checks the names and the list against a server.
