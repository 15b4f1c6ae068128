# An error's context quoted a replay's stand-ins

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A routine stored `PG_EXCEPTION_CONTEXT` in an error log. On an unchanged server the row had `reprise.now()` for `now()`, and the run gave `regressions`.

**Cause.** A replay rewrites routines, and the server quotes the statement that it ran.

**Fix.** In code, a stand-in carries the words that it replaced, as a comment. Behind each `GET DIAGNOSTICS` of a context, an assignment on the same line puts them back.

A doubt lost. Nothing shows whether a call caught an error, so it would have covered every call of every routine that logs its errors, and all that they write.

**Cost.** One `regexp_replace` for each context that a replay reads.

**Tests.** `replay/error-log-shows-the-rewritten-code` and `error-context-in-any-spelling`.
