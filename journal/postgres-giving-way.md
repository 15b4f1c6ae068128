# A start and a stop that give way

## The problem

A start and a stop each read the whole database in one transaction, and so held a reader's lock on every table until the end. One instant `ALTER TABLE` queued behind
that lock, and every read of the table queued behind the `ALTER`. A `TRUNCATE` between the start's own lock and `pg_dump`'s made the three wait for each other for ever, since the server
cannot see that the start waits for `pg_dump`. The stop took its locks one by one, and so deadlocked a migration that took them in the other order. It kept them while it ordered the requests.

## Who ends the wait

Only the last option was built. The others fail on paper.

| Option | Why not |
|---|---|
| The command watches `pg_locks` | It cannot act while it is paused, and its query and `pg_dump` run on after it is killed. |
| The gateways watch | Direct clients are unprotected while the gateways are paused or cut off, and each gateway needs one more connection and a protocol. |
| `lock_timeout` and `NOWAIT` | They bound our waits, and not those of others for us. |
| **A `DO` loop in the server** | Chosen. It needs nothing outside the server, and no right beyond ending its own user's sessions. |

The loop (`lock-guard.sql`) commits on each round, so it holds no snapshot. It knows the command's sessions by `application_name`, which `pg_dump` takes too, and reports through its own.
It also watches for two waits that are no queue for a table's lock: `CREATE INDEX CONCURRENTLY` waiting for our snapshot, and a client's `VACUUM` waiting to truncate.

How long the client's statement took, in single runs on a loaded machine, with the command in the middle of a table of 3 million rows:

| Command | Client | Took |
|---|---|---|
| start, paused | `ALTER TABLE` | 36 ms |
| start, killed | `ALTER TABLE` | 20 ms |
| start, paused | `VACUUM` that truncates | 295 ms |
| stop | `ALTER TABLE` under `lock_timeout = '100ms'` | 76 ms |
| stop, killed | `ALTER TABLE` | 24 ms |
| stop, paused | `CREATE INDEX CONCURRENTLY` | 40 ms |

A client's deadlock check runs once it has waited for `deadlock_timeout`, and the loop acts long before. One window is left: a cycle of three that closes in the few milliseconds before
another client's check. Closing it would need `pg_dump` to take its locks with `NOWAIT`.

## After giving way

One session holds the snapshot and no lock. Each read borrows the snapshot in its own transaction, so a read that is ended can be repeated. But schema changes ignore snapshots: a truncated table looks empty,
and an added column shows in the digest. The old code checked only for a new file, so an `ADD COLUMN` during a stop gave a wrong final digest. Now `versions.sql` runs under the snapshot and in the
present, and any fact that has stopped holding calls for a later snapshot. A start then begins again in a new folder, since the vault's keys are written once.

## Beside steady TRUNCATE

- **A stop** reads the contended tables first. The first version raced from the snapshot to the lock. On a loaded machine it lost every time against a `TRUNCATE` every 20 ms, and left the table out of the
  final state. Now it locks them just before the snapshot.
- **A start** cannot do that, as `pg_dump` would queue behind the waiting `TRUNCATE`. So it holds the clients in the gateways, for up to half a second, while one `pg_dump` copies those tables' rows and
  another the schema. A third copies the other rows, and does not lock the contended tables. This begins only after plain tries have failed, as the longer pause costs every client.
- Reading the catalog locks the tables under views, and can take longer than 20 ms. So a read that has given way twice gets a grace of 50, 150 and then 300 ms.

`bench/postgres-locks` truncates a table every 20 ms beside one of 3 million rows, and pauses each command three times for 2 s. In two runs on a loaded machine the start succeeded at its fourth
try and the stop at its second. The longest wait was 263 ms during a start, and 26 ms during a stop.

## Nothing held while ordering

The ordering pass read generated values from the stop's snapshot, whenever a statement needed them. Now the stop copies them to the vault beside each digest. That costs a second scan of each changed table that has
generated columns, needed or not. In return a stop that is killed and repeated loses nothing, and the weaker rules for that case are deleted.

## Three wrong answers

- **Wraparound.** A frozen row keeps its 32-bit `xmin`, and SQL cannot show that it is frozen. But at the start, any row whose `xmin` lies in the future is an old one. So a start on a wrapped server saves those of the
  next 2^27 IDs, and the stop subtracts them.
- **Crash recovery** keeps the server's start time. The statistics' reset times would show it, but monitoring resets them too. It replaces every process, and any user may see their IDs: so a stop that finds none of the
  server's own processes from the start reports a gap.
- **`ANALYZE`** clears `relhassubclass` in a transaction that looks like a `GRANT` in the log. The log often has no old row to compare with, so the table's row at both ends of the capture decides.

## Waiting for others

Reprise's own sessions had a `lock_timeout` of 60 s, but `pg_dump` turns it off, so a start hung behind a prepared transaction's lock. `--lock-wait-timeout` covers only its `LOCK TABLE`, and
not the locks that printing a view takes. Neither says who is in the way. So the command looks once a second at what its readers wait for, says so, and ends them after `--wait`. Unlike the guard, this need
not run in the server: a paused command that waits harms nobody.

## Failures beside constant DDL

A start failed with "relation does not exist" beside renames. The first guess was that a name which is changed and changed back looks unchanged, but the row type's version shows that. The start read contended tables
under their names from an earlier snapshot, and nothing had changed since the later one. It now asks for the names again.

Retrying on SQLSTATE 42P01 would have missed dropped routines and types, and `pg_dump` gives no SQLSTATE. So any failed read counts as overtaken if a relation, routine, type or schema has changed since the snapshot. A lasting
fault beside constant DDL is then retried until `--wait` runs out, and named at the end. Beside twelve kinds of DDL, one statement every 10 ms, four starts of four succeeded, at their fifth to seventh try. The slowest of 2,980 statements took 0.28 s.

## What stays as a caveat

| Harm | Why it stays |
|---|---|
| `pg_cancel_backend` between the statements of one query | The server drops a cancel while it is idle, and tells nobody. Sending the statements together would lose their snapshots. |
| A sequence that is locked and not drawn from | The only function that reads a sequence's last value without failing takes that lock. |
| DDL with `NOWAIT` | It fails before any watcher can see it wait. Any dump has this. |
| More retries under SERIALIZABLE | They follow a transaction's length, and half of the growth is the hop itself. |

For `DEALLOCATE ALL` that comes as a value, counting all dynamic SQL would have made every probe slower wherever a trigger routes rows. So only code that does not spell out its command's first word counts.
