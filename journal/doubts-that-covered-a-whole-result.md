# A doubt in a view covered the whole result

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A view had a price and the clock. A changed function doubled the price, and that was only undecidable. The same query without the view gave `regressions`.

**Cause.** Only the client's own select list was sorted into columns. All that a view, a subquery or a `WITH` query did counted as deciding the rows. So did an aggregate's open order, and every `ORDER BY`.

**Fix.** Each level of a query now has its parts, and an outer level takes an inner column's doubts only where it uses that column. `UNION ALL` joins parts by place. An aggregate's doubt goes to its own column.
The client's `ORDER BY` decides no rows unless something cuts or locks them. A doubt that reaches no column excuses no value.

`DISTINCT`, `UNION`, recursion and functions in `FROM` still cover the whole. A name that the analysis cannot resolve counts as any column, since the server names some columns by rules of its own.
An `EXECUTE`'s arguments belonged to no part, which could have given a false mismatch. A doubt in them now covers the whole.

**Cost.** The stop finds parts for every level, once for each text.

**Tests.** `judging/known-doubt-in-a-view-covers-a-price`, the script `doubt-in-a-subquery`, and `AnalysisIT.columnsInDoubt`.
