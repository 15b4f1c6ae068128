# A routine's SET clauses

Found by independent model-run tests of verdicts and of recording on PostgreSQL.

**How it showed.** Code caught the `lock_timeout` of a `SET` clause, on a lock that a replay lacks. And after a cut, a custom setting that such a clause had left defined read as null. Both gave `regressions` on an unchanged server.

**Cause.** The captured catalog had no `SET` clauses.

**Fix.** Format 6 has their names, and the value of `lock_timeout`. Code that catches errors is in doubt if it ran for as long as the timeout of a routine that it reaches, or of a definition
that the capture ran. No cut falls between a call that defines a setting and the session's later reads of settings.

**Tests.** `judging/routines-own-lock-timeout-is-caught`, `routines-set-clause-in-other-forms`, `slices/slice-forgets-a-routines-set-clause` and `judging/capture-of-format-5-opens`.
