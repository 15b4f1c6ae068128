# What a replayed session sends otherwise than its client did

A replay must never wait for a lock or fail by chance, so it alters statements, transactions and sessions. Each alteration was
made to stop a false alarm, and nobody had asked what it could hide. Six small inputs showed that several hid real changes. This page
lists all of them, found by reading `Sender`, `SessionSetup`, `Assembler`, `Action` and `Stamper`. Changes to the schema are not covered here.

## The list

| Alteration | What it could hide | Now |
|---|---|---|
| Every `BEGIN` was `READ WRITE`, and `SET TRANSACTION` was dropped | Code that begins to write or lock in a read-only transaction; a changed `default_transaction_read_only` | Not altered. The client's mode is sent, or none if it gave none. It follows `AND CHAIN`, and a late `READ ONLY` stays in its place. |
| A write that failed in a read-only transaction was not run | Code that stops writing | It is run. |
| The isolation level is production's, whatever the default | A changed default | Checked before the run: never `consistent`. |
| SERIALIZABLE runs as REPEATABLE READ, and `DEFERRABLE` is dropped | Serialization failures that a change adds | Never `consistent` if several sessions were SERIALIZABLE and code or keys changed, or if the default for `DEFERRABLE` did. |
| A query that may meet a bad row, or is in doubt, ran in a savepoint that was rolled back | A new write, a cursor, a notification | Rolled back only if it fails. |
| So did a doubtful write of no rows | A new statement trigger's write | Kept if it again writes no rows. |
| Tries of a statement that others got in the way of | The same | The last try always runs, and is kept by the same rules. |
| `LOCK` was not run | A lost right, a dropped table | Run with `NOWAIT` and undone. A busy lock counts as granted. |
| No `statement_timeout` or `transaction_timeout` | A statement that its client would have lost | The gateway follows the client's values, and ends the run when one is far past. |
| The same, with no client's timeout | A statement that never ends | The run ends after 60 s and 30 times production's time. |
| A `SET` of a timeout was dropped | A server that lacks the setting | Sent as `SET … TO DEFAULT`, and compared. |
| `lock_timeout` is 3 s | Lock waits that a change adds | They end the run, [below](#added-lock-waits). |
| The defaults of all timeouts are overridden | A changed default | Checked before the run, [below](#changed-defaults). |
| A role gets production's defaults where the test server has none | `ALTER ROLE … RESET` | A default that was there at the restore and is gone now is not lent. |
| Sessions log in as the test URL's user | A lost `LOGIN` or `CONNECT`; a connection limit; an expired password | The first two were refused already. The others are never `consistent`. |
| A commit that failed runs `SET CONSTRAINTS ALL IMMEDIATE`, and rolls back | A check that is gone | The error is compared if a constraint or a `RAISE` gave it. |
| `COPY` got data only if it said `FROM STDIN` | `FROM STDOUT` hung | Every `COPY` gets its data, which a server ignores unless it asked. |
| A session is a new process, whose counter for unnamed cursors starts at 1 | Nothing, but a pooled session's `FETCH` and all after it were false mismatches: 8 in 2 transactions | The two servers' names are paired in results and in later statements. |
| A statement that failed in production fails its transaction here too | Nothing: its own result is compared first | |
| One statement at a time, in either protocol, with our names for prepared ones | Nothing that we found | |

Still hidden:

- A statement that production lost to a deadlock, a cancel, a timeout, a serialization failure or a misplaced command is not run. It counts as `interrupted`, not as matched.
- A commit that failed otherwise is `interrupted` too. A held cursor can fail it, which `SET CONSTRAINTS` would not repeat.
- A try that matched before the last one is undone. If the last one differs, what changed code wrote in that one execution is lost.
- A `LOCK` of several tables stops at the first busy one.
- A dropped index can widen SERIALIZABLE's predicate locks.
- `pg_hba.conf`, passwords and login triggers are the test URL's user's.
- Captures of formats 1 to 3 have neither access modes nor their clients' `SET`s of timeouts.

## Keeping a statement unless it fails

Whether to roll back depends on the answer, which would cost a round trip and end batching. The protocol can decide by itself. After
the statement come `RELEASE`, a new `SAVEPOINT` of the same name, a Sync and `ROLLBACK TO`. An error skips to the Sync, so the rollback meets the first savepoint. Success
leaves it the second, which is empty. A write of no rows does take a second round trip, since its row count decides.

Looking for writes before undoing them was rejected on paper. `pg_stat_xact_user_tables` costs a row for each table, and shows neither a cursor nor a notification.

## The clients' timeouts

| Option | Outcome |
|---|---|
| Give the server the client's timeout | The first design. A busy moment lost a write, and 123 mismatches followed ([postgres-surroundings.md](postgres-surroundings.md#the-clients-own-timeouts)). |
| Record the value in each probe | Exact, but production pays on every statement, and `FETCH`, `LOCK` and `VACUUM` have no probe. Not built. |
| Follow the value in the test gateway | Chosen. It reads defaults, the start-up packet, `SET`, `RESET`, savepoints and rollbacks. After `set_config` or `DO` it asks the server. |

*Far past* is twice the timeout and 250 ms. The fault check `slow-moment` stops a process for 0.7 s under a timeout of 0.5 s, which must stay harmless.
The verdict is `inconclusive`, since a slow machine looks the same. The run ends at once: live, that transaction would be lost, and a statement that is always slow would make it crawl.

Time is counted in ticks of the gateway's loop, so a paused gateway counts none. Nor does a wait for a lock or for `COPY` data, or a server that does not answer a second connection.

A closed connection does not stop a statement, and PL/pgSQL can catch a cancel. So the gateway terminates the process. `client_connection_check_interval` does that for a gateway that was killed, from version 14 on.

## Changed defaults

The defaults that a user's session would get are compared by value, across server, database and role. Isolation, `statement_timeout` and `lock_timeout` act under contention, which
a replay lacks, so any change is `inconclusive`. The three timeouts that end a session depend on the clients' own pauses. The stop measures the longest, and a change
counts only if it would have ended a captured session. A test server with `idle_session_timeout` is otherwise never `consistent`, whatever the load.

## Added lock waits

An added trigger that counts updates in one row made each overlap of two transactions wait 3 s and fail. The holder was waiting in the graph for the waiter, which live it would not have.

The first such wait now ends the run. A look at `pg_locks` after 1 s gives the lock and the head of its queue, and the test gateways say whose session that is. The server's error adds the row and the routine.
A wait that was seen in changed code ends the run even if the statement succeeds, since the code may catch the timeout.

Ending there had been rejected before ([postgres-races.md](postgres-races.md#table-locks)), because a real mismatch may have come first and caused the wait. So a run that a gateway cuts short keeps
`regressions` if it has mismatches, and nothing casts doubt on them.

Five changes to pgbench with 6 clients, on a loaded machine. None gave a mismatch, and each reason named the lock.

| The added trigger | The run ended after |
|---|---|
| updates one counter row | 3.9 s |
| takes an advisory lock, at production's pace | 3.8 s |
| inserts one unique key | 3.2 s |
| locks a table with `NOWAIT` | 0.3 s |
| locks a table under its own `lock_timeout = 0` | 60.8 s, as an endless statement |

The last has since been cut short. The gateway ends the run once its looks, a second apart, have shown one wait for longer than the replay's own timeout, which takes 5 s. It terminates
the session, since code can catch a cancel. At first any holder counted. That ended a run whose commit someone else held up for a while, although only a replayed session can be waiting for the waiter.

A statement that is in doubt may lock other rows on an unchanged server too. Its timeout stays undecidable, unless it uses changed code.
