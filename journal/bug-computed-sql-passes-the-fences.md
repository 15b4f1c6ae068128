# SQL that `crosstab` or PL/Perl computed acted on the test server

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A `crosstab` took its query from a table, and the replay made the test server reload its settings.

**Cause.** No stand-in can return a caller's own row type, so only SQL that was spelled out was checked.

**Fix.** The arguments pass `reprise.checked` instead. PL/Perl code gets a prefix that does the same for its three functions that run SQL.
Dynamic SQL that computes the query of a `crosstab` in turn, other than as a parameter, ends the run. Cutting such routines off would have cost harmless ones their verdict.

**Left.** PL/Tcl, PL/v8 and the like, which the tests have no server for. The names given to `connectby` and `xpath_table` are checked one by one.

**Cost.** One more query inside the server for each of PL/Perl's. Not timed.

**Tests.** `security/computed-crosstab-reaches-the-server`, `sql-that-perl-computes-is-fenced`.
