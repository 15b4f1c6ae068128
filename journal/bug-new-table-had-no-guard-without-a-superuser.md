# Without a superuser, a table that the run made had no guard

**Found by** a model-made review of the guards.

**How it showed.** Someone wrote to such a table during a replay, which gave `regressions`.

**Cause.** Only an event trigger guarded new tables, and only a superuser may make one.

**Fix.** The call that fits a new table's defaults guards it too, and without a superuser it follows each of a client's `CREATE TABLE`.

**Tables that code or `SELECT INTO` makes** had none at first. A call behind such a command in code would alter its `ROW_COUNT`, and every such routine's text. So the call follows the client's statement, if that may reach code which spells out a `CREATE TABLE`.
It guards each table that has no guard and that the transaction holds exclusively, so it waits for no lock.

**Cost.** Without a superuser, one more call behind those statements, and behind any that names a table whose trigger may make one. Not timed.

**Left.** The server does not alter a table that has deferred checks or an open cursor. Code is found by its name in the statement, so `EXECUTE`, views and triggers that the capture makes hide it, and `COPY` gets no call.

**Tests.** In `restore/`: `foreign-write-to-a-new-table-without-a-superuser` and `foreign-write-to-a-routines-table-without-a-superuser`. The script `no-superuser-code-makes-tables`.
`foreign-write-to-a-busy-new-table-without-a-superuser` and `foreign-change-of-what-the-capture-changes` are expected to fail.
