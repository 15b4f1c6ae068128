# A routine's TRUNCATE put every table in doubt

**Found by** generated workloads, as a lead. A script then showed it.

**How it showed.** A routine truncated a staging table and filled it by chance. A planted change to a read of another table then gave `inconclusive`.

**Cause.** A `TRUNCATE` in code is ordered against every table. Its taint was narrowed only if the code's strings held commands, and this code had no dynamic SQL at all.

**Fix.** With row changes, readable code that truncates without `CASCADE` taints the tables that it names or wrote.

**Left.** Without row changes, or with `CASCADE`, it still taints every table.

**Cost.** None. **Test.** `reload-in-doubt-taints-only-its-tables.sql`, which failed on 79ff76b.
