# Restoring whatever was captured

A capture could be `complete` and fail two hours later in `pg_restore`. Seven small databases showed it, and variants of them showed
more. `RestoreIT` has them all. The options that lost were judged by argument, and were not built.

## Bare names in functions

A dump runs with an empty search path, so a function that calls another by its bare name fails in a check, an index or a refresh.

| Option | Why not |
|---|---|
| Set the restoring session's path. | From version 17 on, index builds and refreshes reset it. It could also bind the dump's own SQL to another overload. |
| Run the dump's SQL over JDBC, statement by statement. | It needs a splitter, COPY and the dump's encoding, and solves nothing more. |
| Give each function a `SET search_path` until the restore ends. | Chosen. It works on every version, and is gone before the replay, so 18's stricter refresh still shows. |

A `SET` clause stops inlining, and an index may rely on inlining a SQL function that is not marked immutable. So those get theirs only after the
indexes are built. The server plans a generated column or a partition key as it makes the table, so the schema is loaded in stretches that end before such tables.

The wrong guess was that only the restore was affected. Reprise's own digests run under `pg_catalog` alone, and planning any query of such a table
failed, on production too. A wider path for the digest would change how `regclass` values print. The server caches index expressions and
partition keys, so one empty query under the wider path is enough. It does not cache the expressions of extended statistics, which still fail the start.

## Rows that their constraints refuse

`CHECK (expires > now())` held when the row was written. Checks that call anything but immutable built-ins are dropped for the load, added again
as `NOT VALID`, and validated if they can be. A foreign key is added as `NOT VALID` only after it has failed. An immutable built-in check or a
unique index that fails on the test server is a finding about that server, and still ends the restore.

Dropping `DETAIL` lines would not keep rows out of errors, since a cast or a `RAISE` puts values in the main message. Once rows are loading, only
reasons from a short list are shown.

## Untrusted immutable code

It is cut off like volatile code. While indexes are built its replacement returns NULL, and those indexes are dropped afterwards. Tolerating
their errors instead would have missed an index on an empty table, which builds and then fails at the first insert.

## Saying it at the start

Queries could compare extensions, locales and versions, but each new cause would need another. So the start restores the schema itself, from the
base that it has just stored, and holds nothing on production meanwhile. Its price is about 2 s on an overloaded machine (medians of five starts: 5.6 s, against 3.3 s with the test server stopped), a scratch database, and the checkpoint that dropping one forces on the test server.

## Invalid text

`COPY TO` does not check text, and `COPY FROM` does, so a row with a stray byte dumps and never loads. The schema's rehearsal loads no row, and missed it. Loading it as `bytea`
would need a cast without a function, which takes a superuser, and every client that read the row would get an error or bytes that depend on its encoding. So the start refuses it. Its digest already
prints every row, and now passes that text through `convert_to`, which checks it. That costs no further scan.
