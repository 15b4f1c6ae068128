# Simple queries that did not run as sent

Independent model-run tests of PostgreSQL's clients and of Reprise's guards found these. The cases are in `src/test/cases`.

| Case | Cause | Fix |
|---|---|---|
| `told-of-a-commit-after-a-swallowed-error`, `swallowed-error-hangs-the-client` | The server ends a query's executor at the Close of its portal, and nobody listened to that reply. | A statement has succeeded once its tag, its Close and its last probe have. |
| `cancel-strands-the-gateways-block` | The gateway's block counted as ended when its `COMMIT` was sent. | It has ended when the server says so. |
| `slow-reader-is-idle-in-transaction` | The server's idle timer ran while the gateway waited for its client. | A Flush follows each Sync or Query that is not the last, which stops the timer. |
| `query-is-split-wrongly`, `routine-body-is-split-wrongly` | `BEGIN ATOMIC`, `CASE` and `END` were counted wherever they stood. | A body begins only in `CREATE FUNCTION` or `PROCEDURE`, and ends at an `END` that starts a statement. |
| `split-query-stores-other-text` | Only `SET` was known to change how text is read. | So may `RESET ALL`, `set_config`, a transaction's end and a routine that names such a setting. If text that it affects follows, the query goes whole, with a gap. |
| none: a Bind just after a stop | The unnamed statement of a restated query outlived its recording. | The session closes it, recorded or not. |

## Not fixed: `cancel-backend-is-lost`

The server discards a cancel that comes while it reads a message, and leaves no trace of it. So a signal that falls between two parts is lost, and a gateway cannot know.
Sending the parts ahead would narrow that moment but not close it, and a query's snapshot is only known by a round trip. One Query with the probes spliced into its text would close it, but changes the client's
SQL and cannot bind again. Passing such queries whole would give a gap to ordinary use. A cancel from the session's own client passes a gateway, and always arrives.

## Not changed: a cancel that a routine catches

If a gateway holds later statements back and no error follows a client's cancel, it fails the next statement. A cancel that a routine has caught looks the same as one
that fell between two messages, and dropping it would lose those. The client gets what a cancel a moment later would have given.
