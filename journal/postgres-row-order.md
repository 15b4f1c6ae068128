# Row order on PostgreSQL, and code that reaches outside

A restore lays rows out in another order than production had them, and a replay's plans may differ. So order is the main way in
which an unchanged server can differ from production, and also where a changed collation shows. Each script named here is in
`src/test/resources/reprise/postgres/scripts`. "Before" is release 0.1.0 on PostgreSQL 15.

| Script | Before | Now |
|---|---|---|
| `hidden-order-changed`: a changed collation under `SELECT id … ORDER BY name` | `consistent` | 2 mismatches, 2 undecidable |
| `hidden-order-ties`: ties in five forms, on a table in reverse order | 20 false mismatches in 151 requests | `consistent` |
| `hidden-code`: a cast, an aggregate, a domain and a `WHEN` that read a changing row | 609 false mismatches in 1,662 | `consistent` |
| `shifted-unique`: `SET place = place + 1` | 4 false mismatches in 6 | undecidable |
| `trigger-order`, in its first form: a running balance, and a `FOR` loop | 2 false mismatches in 6 | undecidable |
| `narrow-doubt`: a changed function, beside a dynamic query and a random value | `inconclusive` | `regressions` |

## Sort keys that the result does not show

The gateway never changes a client's text, so it cannot ask production for the hidden keys. The options:

| Option | Why not |
|---|---|
| Hash the whole sequence. Another order is a mismatch if the `ORDER BY` ends in a key, and else undecidable. | `ORDER BY name` under a changed collation is only inconclusive, and `ORDER BY priority` on an unchanged server is too. |
| Add the keys to every replayed query. | It changes what is timed, and production's keys are still unknown. |
| Keep each row's hash. On a difference, ask the test server which rows tie. | Chosen. |

None of the first two was built. The second query wraps the first, and returns only the length of each run of ties, by `GROUP BY`.
The server's own equality decides, so 1.0 ties with 1.00, and a case-blind collation works. Each run must hold the same sum of hashes
as production's rows in those places. It costs 4 bytes a row, only for such results, and a query only where the order differs. The
step ends after the second query, so no conflicting commit can come between the two.

A wrong guess: that a sort key which the result does show was already safe. Under a case-blind collation `a` and `A` tie and differ,
and that gave the 20 mismatches above. Text now counts as hidden in a database that has such a column.

The store needs none of this: its engine hashes the sort keys themselves.

## Which orders are fixed

The first rule looked at a whole statement: one table and a key in the `ORDER BY`, or a doubt. That was wrong both ways. A join in key
order, which is what mappers send most, was in doubt, so a regression in it was inconclusive. And a `LIMIT` inside a subquery was
taken for the outer one, whose row count is defined. Now each `LIMIT`, window, aggregate and loop is judged in its own `SELECT`, by a
closure over keys and joins.

Eight small applications (Rails- and Prisma-style queries, JSON, recursive and writing CTEs, windows, upserts, partitions,
`moddatetime`, locked ranges) then found no fault. A ninth did: `DISTINCT`, `max` and `GROUP BY` over 1.0 and 1.00 gave 3 false
mismatches in 6 requests. Reading the code found more, which have tests but had no failing run first: binary `COPY` sends its header
with the first row, a default such as `txid_current()` lost its doubt, and a refresh did not pass taint to its view.

A `LIMIT` with possible ties is still only undecidable when its rows differ. The same second query could decide it, without the
`LIMIT`, but that is a full scan for each difference, on the server whose speed is being judged.

## Narrowing taint

A doubtful write tainted its columns in all rows. It now taints only its rows, unless a unique column changes: a value in one row then
decides whether a write to any other fails.

Ten scripts then aimed at taint itself, with values that always differ in a replay. Eight gave false mismatches, 14 in all. Taint did
not pass through a `CHECK` on two columns, a child's foreign key, `SET NOT NULL`, `CREATE UNIQUE INDEX` or `set_config`. A random value was
assumed never to fail a constraint, which would undo its whole transaction. Functions and defaults with an effect were not judged by
the order of their calls, nor errors by which bad row came first. `tainted-constraints` and `trigger-order` keep them. Of 44 reads of a
reversed table (`open-order`), two mismatched: a `LIMIT` and an `EXISTS` that divide by zero on one row. [postgres-bad-rows.md](postgres-bad-rows.md)
has the rule for those.

Dynamic SQL tainted everything, even a `count(*)`. Most of it is a constant text with quoted values, or an audit trigger's
`TG_TABLE_NAME || '_log'`, and is now read like any other code. Of the rest, what looks like a query and left its transaction without
an ID taints nothing. A write to a table whose name is computed otherwise still taints every table.

## Code that reaches outside

`pg_terminate_backend` cannot be cut off in the restore as `dblink` is: PostgreSQL calls built-in functions by OID, and renaming one
needs a superuser. The analysis already knows all the code that a statement can reach, so such a statement is not run at all. What
is not run needs no values, which settles the passwords too: there is no list of what a password looks like.

Routines in untrusted languages are cut off in the restore instead, so that a user who knows one to be harmless can define it again.
The cut used to come after `pg_restore`, which had by then run every `CHECK` and filled every materialized view, over the network if
need be. It now comes between the schema and the rows. Immutable functions stay, since an index on one cannot be built without it.
