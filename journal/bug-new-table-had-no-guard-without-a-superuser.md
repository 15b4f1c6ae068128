# Without a superuser, a table that the run made had no guard

**Found by** a model-made review of the guards.

**How it showed.** Someone wrote to such a table during a replay, which gave `regressions`.

**Cause.** Only an event trigger guarded new tables, and only a superuser may make one.

**Fix.** The call that fits a new table's defaults guards it too, and without a superuser it follows each of a client's `CREATE TABLE`.

**Left.** Tables that a routine or `SELECT INTO` makes. A call behind such a command in code would alter its `ROW_COUNT`, and every such routine's text.

**Tests.** `restore/foreign-write-to-a-new-table-without-a-superuser`, and `restore/foreign-write-to-a-routines-table-without-a-superuser`, which is expected to fail.
