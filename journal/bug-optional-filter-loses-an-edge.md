# A filter that dynamic SQL may lack narrowed its read

**Found by** an independent model-run test of the fix that follows a variable which is set once.

**How it showed.** `EXECUTE format('SELECT v FROM b %s', filter)`, with `filter` set only under an `IF`, gave `regressions` on an unchanged server.

**Cause.** The analysis took the one assignment for the variable's value. If that does not run, the variable is null. Everywhere else that fails the command, but `%s` prints it as nothing.

**Fix.** No variable is followed behind `%s`, so such SQL is unreadable again.

**Test.** `ordering/optional-filter-loses-an-edge`.
