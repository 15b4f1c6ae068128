# Auditing the finished product

The question was where Reprise still gives a wrong verdict, changes what production's clients get, loses data or leaks it.
The audit was by a model that had written none of the code. The machine was shared (load average 50 to 105 on 32 cores),
which helped: it widens races.

## What was read and run

- All of `reprise.postgres`, against PostgreSQL's known behaviour and excerpts of the protocol chapter's section on pipelining.
- `host` (files, links, the handshake, the loop), `pgwire.Wire`, and the recorders' `Segment`, `Folder` and `BlobStore`,
  against the contracts of `fsync`, `rename` and Netty. Nothing was confirmed there. The store's log and checkpoint files
  were not read.
- The warnings and safety options in the pages on commands, capture, replay, reports, operations and PostgreSQL.
- 59 small applications, most written from a suspicion in the code, captured on PostgreSQL 15 and replayed on 15. Those that
  found a fault are in `src/test/resources/reprise/postgres/scripts`, and `ScriptsIT` runs them.

## Harm to others

| Finding | Now |
|---|---|
| A replay wrote to the real remote server through `postgres_fdw` and `dblink`: it held 1, 2, 1, 2 afterwards, and the verdict was `consistent`. | A restore cuts both. Such statements are undecidable. |
| The base held the passwords of user mappings. | Blanked in the dump. |
| `DO` with `CREATE ROLE … PASSWORD` was recorded whole, made the role on the test server, and failed in the second replay. | Neither recorded nor replayed. |
| A gateway lent a `trust` rule for its own address to clients on other machines. The docs only warned. | Such a client is refused. |
| With production on 18, a `CALL` or `DO` that commits failed for the client: a probe before it opens an implicit block. | It gets no probe, and makes a gap. |
| A function that called `setval(…, false)` made the `currval` probe fail the client's statement. | Fixed in the probe's hints. |

## Silent matches and hidden gaps

| Finding | Now |
|---|---|
| `DISCARD ALL` and `NOTIFY` explained every transaction ID of the next 100 ms, so a write past the gateways left the capture complete. | Each allows for one ID at most, and the rows are searched for it. |
| `WHERE email = $1 LIMIT 1` was judged by its row count, so a changed value was `consistent`. | Exact under a unique key. Otherwise other rows are undecidable. |
| `SELECT users.* … ORDER BY users.name` had no order checked, so a changed collation was `consistent`. | Checked. |
| An autocommit write that failed at a deferred key counted as interrupted, so dropping the key was `consistent`. | The commit's error is recorded and compared. |
| `compare --threshold 10` exited 0 when everything was 40% slower. | It exits 4. |

## Regressions on an unchanged server

| Pattern | False mismatches | Now |
|---|---|---|
| Autocommit writes under a SERIALIZABLE default | 1,178 of 5,000 | exact |
| `LOCK TABLE`, whose grant has no probe to time it | 195 of 912 | exact: ordered and not run |
| A function called as a column, `u.total` | 171 of 552 | exact |
| A BEFORE trigger that writes and returns NULL: 0 rows was taken for no effect | 160 of 496 | exact |
| `CREATE TEMP TABLE AS` from a view | 114 of 612 | exact |
| Session advisory locks | 46 of 1,616 | exact |
| A function behind an operator | 107 of 372 | exact |
| A prepared statement whose columns changed, by DDL or `search_path` | 40 of 332 | exact |
| `DEFAULT now()` in a temporary or short-lived table | 24 of 368 | exact |
| Parameters of an enum type, whose OID a restore changes | 1 of 7 | exact |
| `BEGIN READ WRITE` in a read-only session | 2 of 5 | exact |
| `EXECUTE q (now())`, and the column name of `current_date` | 2 of 9, 2 of 7 | exact |
| Event triggers, which logged Reprise's own DDL | 2 of 6 | exact |
| `ON CONFLICT DO NOTHING RETURNING` a random default | 1 of 1,667 | exact |
| A stale materialized view | 1 of 3 | undecidable |
| Unlocking after `pg_try_advisory_lock` came out differently | 26 of 376 | undecidable |
| Dynamic SQL, rules and `LIKE … INCLUDING DEFAULTS` that fill serial columns | 3 of 11, 3 of 11, 2 of 12 | undecidable |
| `VALUES (given), (DEFAULT)` with a random default | 2 of 5 | undecidable |
| Row order inside aggregates, `SELECT INTO`, SQL functions, `UPDATE … FROM` and trigger firing | up to 22 of 50 | undecidable |
| A failed insert whose spare serial value broke a CHECK | 2 of 11 | undecidable |

Three more were fixed from reading alone, with no failing run first: `SET SESSION AUTHORIZATION DEFAULT` left a replayed
session as the superuser, `ADD COLUMN` did not follow an extension's default, and binary arrays of enums show an OID.

Each new doubt has a price: a real regression on the tables that it taints gives `inconclusive`, not `regressions`. [postgres-row-order.md](postgres-row-order.md)
tells how that was narrowed later.

Suspicions that were wrong: semicolons inside `BEGIN ATOMIC` and rules, deferred keys under load, savepoints with deadlocks,
partitions through views, `MERGE`, cursors, `COMMIT AND CHAIN`, clients' own lock timeouts and an exhausted sequence.

## Other versions, and the hard cases at full size

Each of these ran on a virtual machine of 8 cores, beside up to three other test classes, so the times show only the order of size.

| Run | Result |
|---|---|
| pgbench, the reference workloads and the JDBC application: 13 to 18, 18 to 18, 15 to 15, 15 to 18 | No mismatch, nothing undecidable, equal final states. |
| The random workload, about 7,300 requests | No mismatch. 4 undecidable from 13 to 18, and 1 from 18 to 18. |
| 6,000 sessions at once, each with its own statement under one name | `consistent` in 8 and 10 s, and refused under a low open-file limit. The test takes a minute, so CI runs 80. |
| 10,000 short sessions, half of them dropped, on 100 connections | `consistent` in 14 and 15 s. The test takes a minute, so CI runs 400. |
| A result of 2 GiB through 256 MB heaps | `consistent`. CI runs it whole. |

Checking the cases' wording against their tests found one miss: a stalled replay showed no time left, since its recent rate was zero.

## A second reading, of contracts and defaults

Models that wrote none of the code read it again. One read the store's log, the recorders, the run records, `host` and the gateway's sessions against the contracts of `fsync` and Netty, whose source it could
not fetch. It found no lost confirmed write and no wrong answer. About 13,000 connections through one gateway, with TLS, resets and slow readers, left no buffer or session behind under Netty's leak detector.
Another set the proxy against parts of PostgreSQL's protocol chapter and source, and tried the defaults. The manual's caveats to snapshots
led to [a test with table locks](postgres-races.md#table-locks).

| Finding | Now |
|---|---|
| After a folder's sync failed, the next try found the new name and skipped the sync. | The name is removed, so the next try makes and syncs it again. |
| Netty ended a TLS handshake after 10 s, where a gateway means to wait 60. | Netty's limit is 60 s. |
| PostgreSQL 13 takes a Terminate during `COPY FROM` for an ordinary error. A client that died there left its session, and no capture could start. | The gateway sends two. |
| A restore by a plain user left production's rows open to every role of the test server. | It copies the right to connect. |
| A verdict showed the values of changed settings, such as `app.jwt_secret`. | Only the server's own settings show values. |
| Passwords stayed in options with other names, in triggers' arguments, and in the arguments of `EXECUTE` and of dynamic SQL. | Blanked. |
| The mask took the `', '` in `'password', 'x'` for a password, which would break a view's syntax. | It needs a space, `=` or `:` before the value. |
| `EXPLAIN ANALYZE EXECUTE` of a write touched nothing, and gave false mismatches. | It counts as dynamic SQL. |
| Deallocated statements, temporary types and `set_config($1, …)` from before the start spoiled a replay. | Left out, in doubt, and copied. |
| Three more differences for clients ([postgres-unused-binds.md](postgres-unused-binds.md) has one). | Fixed. Those that remain are in docs/reference/postgres-production.md. |

## A third reading, of every main file

Five models that wrote none of the code read all the main Java files between them, for dead code, duplicates, untrue comments and faults. A sixth tried what the reader of the SQL analysis had only suspected.
We expected tidying. They found little to tidy, and these faults. All but the last row have a test.

| Finding | Now |
|---|---|
| A replay changed another database's owner, rights and settings on the test server, through `REASSIGN OWNED`, `GRANT … ON PARAMETER`, a `DO` block or `UPDATE pg_database`. Two lists of the server's commands had drifted apart. | There is one list, and none of them is run. |
| A keyword as a name (`AS end`, `t.order`, `SELECT 1 end`) ended the search for clauses, so a reversed `ORDER BY` was a silent match. | Such words are known as labels. |
| False mismatches from `SET DEFAULT` in an upsert or a foreign key, a column named `temp` in DDL, `DETACH PARTITION CONCURRENTLY`, `ONLY (t)`, and aliases that hid a tainted column. A subquery's label, or 18's `RETURNING old`, hid a column from the doubts on `sum`, `max` and `DISTINCT`. | Exact or undecidable. |
| A password stayed in the base if its routine held the whole text of another that had been blanked first. | Each is searched for in the original. |
| The store kept `SET transaction_read_only` for the session. | It ends with the transaction. |
| `explain` denied the mismatches of an unordered run, `load` counted an unknown commit as a conflict, `import` could name a later bad line, and a `+` in a URL became a space. An oversized first message stalled a connection. | Fixed. |
| `drain` said "stopped" of a gateway that had not answered. | It says so. |

One suspicion was wrong: the doubt on a denied write that draws from a sequence is still needed, since a policy may reject the value. The lesson is that the analysis works on tokens, and each reading of it
has found legal syntax that fools it. More is likely. A real parser's tree would end that kind, and was not tried.

## Left open

This is the list as the audit ended. [The last section](#closing-the-list) says what became of each item.

- From reading only: a foreign key's `SET DEFAULT` to a serial or random value is not followed; a subquery's label that is also a column's name escapes the doubt on `max` of equal values that look different; a bare `select` as a label
  is not understood; a resumed run can lose one second of its timeline; a log layout that the decoder cannot read may fail the stop, where a doubt is meant; the store's command tags for a resumed portal may differ from PostgreSQL's.
- One lock timeout in about 600 random rounds is not explained ([postgres-races.md](postgres-races.md#table-locks)). It makes a run `inconclusive`.
- A jump ahead of a command's own clock during its login to PostgreSQL can fail the command, which may be run again.
- From reading only: a gateway has no timeout for a server's answer to its request for TLS; `certs` replaces a key and its certificate in two steps; a crash just after a recorder's failed commit
  can leave an unconfirmed blob listed as damaged; `REPACK`, which versions after 18 have, is probed like a schema change.
- On 15, an Execute right behind its portal's Close gets an error that names another source routine (`TransparencyIT`, seed 900187).
- Fast-path calls and two-phase commit make gaps ([postgres-proxy.md](postgres-proxy.md)).
- Where the server's log cannot be read, a write past the gateways that leaves no row is a doubt and not a gap
  ([postgres-bypass.md](postgres-bypass.md)). So is a direct schema change during a client's `VACUUM FULL` or `REINDEX`.
- A capture cannot start while some transaction is always open for a second, as under the `long-transactions` workload.
- An `IMMUTABLE` function in an untrusted language runs in a replay ([postgres-row-order.md](postgres-row-order.md)), as does a C function that is not volatile.
- An error on a row that production skipped ends the run if it comes in a write ([postgres-bad-rows.md](postgres-bad-rows.md)).
- Dynamic SQL that writes to a table whose name it computes taints every table.

Six more were open at the audit's end and were closed later: errors from implicit casts and patterns, and lost writes in 0.1.0 captures
([postgres-bad-rows.md](postgres-bad-rows.md)); a schema change beside the drop of a temporary table ([postgres-bypass.md](postgres-bypass.md)); unknown C extensions
([postgres-surroundings.md](postgres-surroundings.md)); and passwords in routines and in statements prepared before the start.

## Closing the list

Each item was put to one question: can it make a verdict wrong, or harm anyone?

| Item | Outcome |
|---|---|
| A foreign key's `SET DEFAULT` to a made-up value; a subquery's label that hides a column from `max` | Followed, now that the analysis has a parse tree (`AnalysisIT`). |
| A bare `select` as a label | Statements are now parsed, and one that cannot be parsed touches everything. |
| `IMMUTABLE` code in an untrusted language, and C functions that are not volatile | Cut off, unless `--trust` names them ([postgres-restore.md](postgres-restore.md)). |
| A write's error on a row that production skipped | It could be wrong: beside any changed code, even unrelated, it was a mismatch. A run whose first mismatch is one is now `inconclusive` (`bad-rows-write-beside-change`). The price is the same verdict if changed code did write that row, and no earlier request shows it. |
| A log layout that the decoder cannot read | A doubt, and no longer a failed stop. |
| No timeout for the answer to a request for TLS; `REPACK` | There is one, and `REPACK` is treated like `CLUSTER`. |
| A second of a resumed run's timeline; the store's tags for a resumed portal | Both were real, and are fixed (`TallyTest`, `PortalsIT`). |
| The unexplained lock timeout | Still unexplained. It is not the failure that was dated before its cause ([postgres-failure-times.md](postgres-failure-times.md)). A lock wait is never a mismatch. |
| Fast-path calls and two-phase commit | Still gaps, so their replay is refused. |
| A write past the gateways where the log cannot be read; dynamic SQL that taints every table | Still doubts. They can turn `regressions` into `inconclusive`, and never into `consistent`. |
| A clock's jump during a login; a transaction that is always open; the two steps of `certs`; an unconfirmed blob listed as damaged; the routine named in one error on 15 | None has a part in a verdict. Not changed here. |

### Captures from earlier releases

A capture's marks are made at its stop, so it keeps the rules of the build that stopped it. Only format 1 was screened for calls that reach outside, though that list had grown since formats 2 and 3.
The judge also had branches of its own for old captures.

Ordering an old capture again would give it every new rule, but its raw streams are deleted at the stop. Refusing it would break stored captures. So one class, `Migration`, gives each old step
the marks that follow from its text as a test gateway reads it: what reaches outside is left out, errors on skipped rows are foreseen, and a doubt of unknown cause excuses all but a syntax error. `Format` lists what each
version did not record, and the verdict's reason says so. An old capture keeps its order and its choice of requests in doubt, so it can still give a false mismatch that a new capture would not.
