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
