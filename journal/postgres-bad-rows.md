# Errors on some rows only, a result's columns, and old captures that act on the server

Three known breaches of the rule that what cannot be repeated is named before a replay, and is never a regression or a silent match.
Each script named here is in `src/test/resources/reprise/postgres/scripts`. "Before" is the build just ahead of this change.

| Script | Before | Now |
|---|---|---|
| `bad-rows`: 12 reads of a reversed table, or without an index | 14 false mismatches, and another final state | 12 undecidable |
| `bad-rows-write`: such a condition in an `INSERT` | 3 false mismatches | `inconclusive` |
| `bad-rows-changed`: a changed function and view, and a dropped function, under such conditions | 5 mismatches | 5 mismatches |
| `columns-changed`: a renamed, a retyped and an added column | `consistent` | 56 mismatches of 56 |
| `columns-same`: the database's own types, stand-ins, and DDL in the window | `consistent` | `consistent` |

## Errors on some rows only

Whether `EXISTS (… WHERE sqrt(n) > 0)` fails depends on which row comes first, and whether `kind = 1 AND s::int = 1` does depends on the plan.

| Option | Why not |
|---|---|
| List what can fail, and doubt the whole statement. This was the rule, for a division or a cast. | The list has no end: `sqrt`, an overflow, a `RAISE`, a subquery with two rows. And a doubt hides changed rows too. |
| Excuse every new data error in a statement that reads many rows. | A function that now divides by zero would be no regression. |
| On an error, run it again under other plans. | No setting reverses a table, and one failing plan shows nothing about production's. |
| List what cannot fail. Excuse only the error, and only if the statement's code is production's. | Chosen. |

The second and third were not built. A gap in the list of safe operations costs a line among the caveats and a savepoint, where a gap in
the old list cost a false mismatch. An error before `BindComplete` comes from a constant and not from a row, so it stays a mismatch.
Code is compared as tokens without qualifiers, since 15 prints a view's `t.id` where 18 prints `id`.

A read that fails inside a transaction would take the later writes with it, so it runs under a savepoint. It does not use the tries'
2 ms lock timeout, which a vacuum's brief lock could turn into a mismatch. A write cannot be saved so. Tainting what every such write changes would
make `UPDATE … WHERE a AND b + 1 > c` hide regressions in all runs, for an error that is rare, so the error ends the run instead. That
is the price: after an upgrade whose new plan fails such a write, the verdict is `inconclusive` and names the request.

A wrong guess: that one condition on one table meets every row. Under `EXISTS` it does not, and the first run of `bad-rows` had 8 mismatches from that.

That list looked only at operators, casts and calls that the text spells out. `bad-rows-unseen` has twelve reads that fail in other ways: a column as a
pattern or a time zone, a `numeric` cast to a float because of the other operand, JSON, arrays and the database's own operators. Ten were false mismatches, as was
`bad-rows-policy`'s one. `Computations` now judges by the columns' types too, and policies count as conditions. Older captures lack those marks, so a
replay works them out from production's catalog, and only once such an error has come.

## A result's columns

Statements already had their columns' types, to show binary rows. A request now also has four bytes of its names' hash. Putting the names
into the statement would show production's in the message, but changes the block format that the store shares. Adding them to the
digest would make every old capture mismatch, and cannot follow the OIDs that a restore changes.

A simple query describes its result unasked. A named statement is described once for each connection, since the server fails it if its
columns change. Only an unnamed one costs a `Describe` each time. That cost was not measured.

## Old captures that act on the server

Release 0.1.0 recorded `pg_terminate_backend` as any other undecidable call. Replacing it in the restored database does nothing, since
built-in functions are called by OID, and a stand-in that fails would abort the caller's transaction and cause mismatches after it. So
for such a capture each test gateway reads the test database's catalog, and leaves out what the stop would now mark.

A capture by that release had four such calls: direct, through a function, through `EXECUTE`, and through dynamic SQL. Replayed by it,
they ended a session that was waiting on the test server. Replayed now, the session lives, the four are undecidable, and nothing mismatches.

Leaving a call out also leaves out what its statement wrote, and that release had not always doubted it. Later reads would then mismatch. Such a run now ends
as `inconclusive` at that request (`MigrationIT`).
