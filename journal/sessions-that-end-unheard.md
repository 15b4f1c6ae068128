# Sessions that were lost, interrupted or cut off

**Found by** independent model-run tests of faults and of clients' records on PostgreSQL. A replay on an unchanged server waited for a lock or
reported a regression, or the stop crashed.

| What happened | Cause | Fix |
|---|---|---|
| A link broke in a transaction, and others took its locks | The rollback was dated when the gateway saw the break. | It goes where the session last answered (`Assembler.backdateLoss`). |
| A disconnect freed an advisory lock | The same. | The session leaves ahead of the first statement that may have waited for it (`Departures`). Dating every end early would have changed what `pg_try_advisory_lock` gives. |
| A link broke in a fetch | Its error was copied to the portal's first fetch. | It is a failure of its own. |
| A link broke before the session's state was read | The ordering pass met an unknown session. | Its end is passed over. |
| A statement outlasted the stop, and others skipped its locks | It had no record. | It is recorded for its locks, and is no request. |
| A timeout left an advisory lock behind | The statement is not run. | That session's unlocks are in doubt. |
| A snapshot was too old | Class 72 counted as an error of the data. | The request is interrupted. |
| A link broke at a commit, and the gap blamed a write past the gateways | | The gap names the lost answer. |

The first fix for the disconnect took the time of the last Terminate. A gateway adds two of its own behind the client's, so the first must count,
and none after a fatal error.

An idle session's end can be heard of after the order has passed the one that waited for its advisory lock. [That has its own entry](session-end-is-heard-very-late.md).

**Tests.** In `pg-record`: `lost-session-frees-locks-late`, `unheard-session-end-frees-locks-late`, `lost-commit-reply-behind-a-savepoint`,
`link-breaks-in-a-fetch-is-a-regression`, `broken-link-makes-stop-crash`, `snapshot-too-old-is-a-regression` and `lost-commit-is-named`, and `unheard-session-end-frees-an-advisory-lock`. In `faults`:
`advisory-lock-freed-by-disconnect`, `advisory-lock-freed-by-the-server`, `timeout-keeps-advisory-lock` and `statement-over-the-stop-is-skipped`.
