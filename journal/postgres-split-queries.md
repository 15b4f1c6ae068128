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

The server discards a cancel that comes while it reads a message, and leaves no trace of it. So a gateway cannot know of one, and only removing that moment would help.

| Way | Why not |
|---|---|
| Send all parts ahead, so that the server never waits | It discards the signal even if the message is there already. With no gateway, on PostgreSQL 15, 4,000 statements in one pipeline lost 40 of 150 cancels. The same statements in one Query lost none. |
| One Query, with the probes spliced into its text | That changes the client's SQL, as `current_query()` and the logs show it, and a query cannot be bound again to find its snapshot. |
| One Query, as it came | Its statements have no snapshots and its transaction no ID, so ordinary use would be a gap. |

Any second message opens the window, and a probe needs one or a changed text. So no way keeps both the recording and the client's SQL. A cancel from the session's own client passes a gateway, and always arrives.

## Not changed: a cancel behind `pg_advisory_lock`

A cancel can hit the probe behind that call, so the client gets 57014 and holds the lock. A direct connection gives the same if the cancel comes as the lock is granted: on
PostgreSQL 15, with the waiter paused while it got both, it did. The probe goes in the same packet, so it widens that moment by its own time only.

## Not changed: a cancel that a routine catches

If a gateway holds later statements back and no error follows a client's cancel, it fails the next statement. A cancel that a routine has caught looks the same as one
that fell between two messages, and dropping it would lose those. The client gets what a cancel a moment later would have given.
