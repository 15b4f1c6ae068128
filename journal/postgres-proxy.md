# A gateway that clients cannot tell from PostgreSQL

## The problem

To probe between a statement's Bind and its Execute, a recording gateway restates a simple query as extended messages. A query of
several statements then loses what the server gives it: one parse before anything runs, and an implicit block. The manual admitted
one difference. `INSERT …; COMMIT; typo` inside a block committed the insert, which the server never runs.

## How the differences were found

First by reading the proxy against what the protocol chapter says, and excerpts of the patches and threads behind it. Then by
`TransparencyIT`, which now sends the same random conversations to the server, an idle gateway and a recording one, compares every
reply, and replays the capture. A conversation has twelve queries or pipelines, with COPY, suspended portals, mistakes and missing Syncs.
Another connection commits meanwhile, so that Binds are repeated.

| Finding | Found by | Now |
|---|---|---|
| A late syntax error inside a block ran the statements before it. | known | The check runs there too, under a savepoint. |
| The check's cache took `date 2020` for `date '2020-01-02'`, outside blocks too. | reading, then a test | A form keeps each literal's kind, and the values that the parser checks. |
| A query that had any `BEGIN` or `COMMIT` got no implicit block. | reading | The gateway opens a block wherever a statement could tell, and ends it before the client's own `COMMIT`. |
| `FETCH` from a binary cursor came back as text. | reading, then a test | Statements that need no probe go as simple queries. |
| `; BEGIN`, with an empty statement first, was taken for DDL. | random test | Skipped, as the server does. |
| A repeated Bind repeated the planner's notices. | reading | Notices of the gateway's own requests are dropped. |
| A paused wire dropped what it had read when its peer closed, in both directions. | known for one | Delivered first. |
| A cancel's connection was closed before the server had the cancel. libpq waits for that, or the cancel may hit its next statement. | reading | It closes when the server's does. |
| A server went on sending to a client that had left. | reading | Cut after 16 MiB. |
| Direct TLS, a request sent ahead of the login's end, and a credential over 10,000 bytes were refused. | reading | Accepted. The last has no test. |

The replays found five false regressions. A failed `ROLLBACK AND CHAIN`, an unknown statement in a failed transaction and `DISCARD ALL`
in a pipeline were compared as if they could be repeated. And `DEALLOCATE`, `CLOSE` and `ANALYZE` read nothing but fix a REPEATABLE READ
snapshot, which a replay then took too early: 70 false mismatches in the 248 reads of `early-snapshot.sql`. Last, an Execute of a portal whose Bind
had failed was recorded with that Bind's text, so a replay ran a `ROLLBACK` that production never had.

That one showed in 2 of 600 conversations, with production on 15 and on 18, and no client's reply differed in those runs. After the fix, the 180
around them replayed without a mismatch. The last large run still found something, so a larger one may too: `-Dconversations=N -Dseed=S`.
The comparison leaves out the source location in some errors, the timing of notifications and settings, and the two messages before an error that
the manual names.

Two faults were the server's, and the test avoids them. PostgreSQL 18 reports a block that is not open, and then XX000, if a Query follows
a pipeline with no Sync. And after an Execute of the unnamed portal that a failed Query had left, one run lost its server connection, and
the following logins failed. That looked like a crash, and was not examined further.

## A wider grammar

The first grammar sent only well-formed messages and a few dozen statements. The present one adds Syncs and Flushes inside COPY, portals that are
bound and run later, bodies a byte too long or short, and code that deallocates. Each seed gives an *orderly* conversation, whose capture must
replay, and an *unruly* one, which may make a gap and must only get the same replies. The client either sends in bursts or waits wherever the server
owes it an answer, which shows a reply that is held back.

| Finding | Harm | Now |
|---|---|---|
| The server ignores a Sync during COPY, but answers one that it reads after the COPY has failed. Only it knows where the error fell. | other replies | `CopySyncs` counts the answers up to a marker of its own. |
| That count also ran when the COPY had succeeded and a later statement of the query failed (seed 400444). | a second error | Any tag clears it. |
| `DEALLOCATE ALL` in a `DO` block or routine dropped the probes' statements, and no tag said so. | other replies | The start names the routines that may do it, and the probes are parsed again after them. |
| A probe ahead of a Parse made a following `VACUUM` part of a pipeline. | other replies | Outside a block the probe waits for the Bind. |
| A malformed message, which the server answers with an error before it goes on. | other replies | It is passed on. If the server takes it, that is a gap. |
| Statements that `DEALLOCATE` had dropped were remembered. | memory | Forgotten at the tag. |
| A failed Bind had too few result formats. | every stop of that capture failed | The missing ones read as text. |
| `CLUSTER` and `REINDEX SCHEMA` commit at once, even in a pipeline. | false mismatch | Recorded as commits. |
| `EXECUTE` or `FETCH` named what Parse or Bind had made, which a replay lacks. | false mismatch | A gap. |
| A `COMMIT` that was bound before its transaction failed is refused. A replay bound it afresh, and it ran. | false mismatch | Recorded as a failure with no statement. |
| A query misses what its own transaction writes between its Bind and its Execute. A replay binds it at the Execute. | false mismatch under REPEATABLE READ | It is in doubt at every level. |
| On PostgreSQL 18, a `DECLARE` behind a `VACUUM` in a pipeline is in a block. Alone in its transaction, it was replayed with none (seed 600514). | false mismatch | A `DECLARE` that succeeded gets a block. |
| Once `SET CONSTRAINTS` was probed, it lost its query's implicit block. | a warning too many | The gateway opens one. |
| A failed Bind or a skipped Close left a portal that the gateway had lost track of. | needless gap | It is kept. |

The grammar did not hit the REPEATABLE READ case itself. It gave an undecidable request under READ COMMITTED, and the doubt turned out to depend on
the isolation level. Replaying such a query at its Bind would decide it, but an Execute may never come, and its locks and errors belong there.

Eight runs of `TransparencyIT` with `-Dconversations=N -Dseed=S` covered 4,200 seeds, each with production on 15 and on 18. A run of 600 replays about
11,500 requests for each version, and took 5 to 7 minutes on a busy machine of 32 cores. CI keeps to 20 seeds, and has a fixed case for each finding below.

| S | N | Result |
|---|---|---|
| 100000, 200000 | 200, 400 | clean |
| 300000 | 600 | one undecidable request, from an early Bind. It is rightly so, but the test wants none, and stopped before its last part. |
| 400000 | 600 | one reply differed. Clean after the fix. |
| 500000, 700000, 800000 | 600 each | clean |
| 600000 | 600 | one false mismatch on 18. The 40 seeds around it were clean after the fix. |

That is two faults in 4,200 seeds, so a larger run will probably find more. These runs predate the probing of `SET CONSTRAINTS`.

The probes of a Bind that is not executed start a pipeline, so the server refused a `VACUUM` or
`DISCARD ALL` behind it with 25001. [postgres-unused-binds.md](postgres-unused-binds.md) has the fix.

## Statements prepared before the start

A session's first record holds its `PREPARE`s, from `pg_prepared_statements`. That view shows the whole query that held each one, so a password in a
`dblink` call, or in an `ALTER ROLE` beside it, reached the capture. Now only the `PREPARE`s are kept, and those that reach outside are masked.
Blanking every string, as for recorded statements, would hide more. But a replay prepares them as it connects, and `''::int` would fail there. So a
password that is a bare argument, with no `password=` or URL around it, was still recorded, as were the arguments of `EXECUTE`, until [postgres-unused-binds.md](postgres-unused-binds.md).

## A start that waits

A start held clients back three times, a second apart, whatever was open. Beside a transaction of ten seconds that cost production three pauses of
750 ms and still failed. `Lull` now asks the gateways every 10 ms for their oldest transaction, which pauses nobody, and holds only when that is young.

| Option | Why not |
|---|---|
| More tries, or a longer hold | Production pays for each, and the promise is a pause of one second at most. |
| One bound for *young* | A low one never comes on some workloads, and a high one takes a poor moment where a good one was near. So it rises from 100 to 750 ms as patience runs out. |
| One fixed patience | What a start is worth is the operator's choice: `--wait`, 60 s by default. |

A young transaction may still turn out long, so the three tries remain. They now also cover a hold that ran out while the snapshot was taken. The
next try must roll that snapshot back, and write a new stream, since another gateway may already have begun to record. `SetbacksIT` and `ProxyTest`
cover these. How much the wait shortens the pause under load has not been measured.

## The syntax check

Only an error stops a query, so any check costs one in the log. Parse of the whole text gives the parser's error, or else objects to several
commands. Inside a block a savepoint absorbs the objection. A real error is shown, and then repeated unseen outside the savepoint, so
that it fails the right transaction. Sending the original query would be simpler, but a cancel that hit the check would then run
it unrecorded. A second connection would lack the session's encoding and string settings.

## TLS

Beyond loopback the default was `require`, which accepts any certificate and so hands a capture's base to whoever is in between. It is now
`verify-full`. Three clients must agree: the gateway's own, JDBC and libpq. libpq 15 has no system roots, so Java's are written to a file for
`pg_dump` and `pg_restore`. The gateway used to close without a word on a failed handshake, and now tells the client what the URL needs.

Channel binding cannot be made to work by default. If the gateway hides `SCRAM-SHA-256-PLUS` from a client that has TLS, the client says
that it could have bound, and the server takes that for a downgrade. So the server's error gets a hint.

## COPY of any size

The data was part of its statement's record, which the ordering pass, the plan and the agents all hold whole. It now goes to blobs of its
own, and the record names them. The first version slowed the client when the recorders fell behind. That broke the promise that production
never waits for a recorder, so it buffers 128 MiB and then makes a gap. On 8 cores, a COPY of 1.06 GB took 10.9, 7.5 and 6.5 s directly and
10.1, 9.1 and 7.8 s while recorded, and each replay was consistent.

## Left as gaps

A fast-path call could be restated as `SELECT lo_…`, but such calls count as touching everything, and new objects get other OIDs. Nearly every
replay would be inconclusive. Two-phase commit needs a transaction that outlives its session in the ordering pass. Neither was built.
