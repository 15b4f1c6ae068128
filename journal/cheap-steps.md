# Cheap steps in the test server

**The problem.** A mended statement took 4 to 12 ms, a commit that passed no gateway 3.3 ms, and an insert with stand-ins three to five times its native time.
`depot` stamps rows with `clock_timestamp()`, so 5% of its requests were mended and undecidable.

Figures are the server's processor time for one `pgbench` client on PostgreSQL 15, with no syncs. They are single runs on a busy machine, good to about 20%.

## Stand-ins

The insert has an identity, a UUID default and a `now()` default.

| Design | µs |
|---|---|
| Native | 76 |
| With only the guard trigger | 84 |
| A statement for each value; a draw hashes its setting's name five times, and runs two queries | 392 |
| One statement for all values; a cheap hash; a listed value needs no query and no `SET` clause | 130 |
| The same, with `now()` in PL/pgSQL, so that planning need not inline it | 124, and 9 more if unprepared. Not kept. |

What is left is one more statement (20 µs), PL/pgSQL setting up its expressions in each transaction, and `setval`, which
`currval` needs. Only compiled code in the server would remove those, and Reprise needs no extension.

## Not mending at all

A comparison cannot get near twice the plain statement, since a savepoint and two calls alone cost more than that. So the common calls became stand-ins, like defaults:
`StoredCalls` reads from the row changes what each call gave. `depot` then mends nothing, and is `consistent`.

| Option | Why not |
|---|---|
| Hand values out, and still compare each write | It keeps four round trips and about 1 ms. Other columns need no earlier check than those of `SET at = now()`. |
| `random()` and whole expressions too | An upgrade may compute an expression otherwise, which the value would hide. |
| Rewrite only the trigger's step `NEW.at := clock_timestamp()` | A harmless refactoring of the trigger would store a fresh time, and be a false regression. So all code's clock stands still for that statement. |

**A wrong guess.** A trigger's step may be conditional, and giving it the row's old time seemed harmless. A test that dropped the condition was `consistent`. So such a
statement that may reach a change makes the run at best `inconclusive`, as a mended one does.

An upsert whose `DO UPDATE … WHERE` passes a row over gave that row the default of the next, which was a false regression. Such a write is now mended.

A `timestamp` column shows local time. Handing that back would hide a changed time zone, so the stop finds the one moment in the transaction that some zone prints so.

The tests of mending wrote `clock_timestamp()`. They now write `coalesce(clock_timestamp())`, which is still mended.

## Comparing and applying

| Transaction | Plain | Dynamic SQL | A function for each table | And no query to count rows or check the key |
|---|---|---|---|---|
| Three inserts and an update that passed no gateway | 210 to 270 | 4,930 | 480 | 400 |
| An update that is only compared | 180 to 220 | 2,670 | 1,170 | 800 |
| An update with a value to replace | the same | 2,330 | 1,270 | 1,070 |
| That in a table with a foreign key | the same | 7,000 | 5,530 | 3,600 |

The first row also gains from leaving `session_replication_role` set in that session.

`PREPARE` would have needed no generated code, but a client could replace the statement, and have it run with Reprise's rights. A table's function runs as its owner. Whether it
still fits its table is decided as its caller is planned, so a schema change falls back on dynamic SQL at no cost to other calls.

**The miss.** What is still mended costs four to six times the plain statement, spread over twenty small functions and their settings. With a foreign key or a trigger it costs about 20 times, since switching
`session_replication_role` empties the session's plan cache. Leaving the keys' triggers on would lock parent rows that production did not lock.

## Whole replays

With 16 clients on 4 cores. The replay's figure includes preparing the database, the final digests and `pg_stat_statements`.

| Workload | Requests | Direct, µs a request | Replay |
|---|---|---|---|
| `shop` | 166,000 | 124 | 162 |
| `depot`, beside other work | 77,000 | 148 | 294 |
| Prepared writes by key, most with a clock or a UUID | 129,000 | about 64 | 124 |

All three are `consistent`, with nothing mended. Reprise's own statements and functions take about 13% of the time to plan and execute in `shop` and `depot`. The rest of their gap was not taken apart.
The largest item of `depot` is its `SKIP LOCKED` query.
