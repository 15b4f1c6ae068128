# A statement that was prepared before its column was widened

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A pooled asyncpg session had prepared an update, and a migration changed the column from int to bigint, before or during the capture. Production ran it. A replay on an unchanged server failed with 08P01, and gave `regressions`. From varchar to text, it gave 42804 for the parameter's type.

**Cause.** The server fixes inferred parameter types at Parse. The capture's statement has only the types that the client declared (`proxy/Transcript`, `complete`), and `replay/Attempt` parses with those, so the test server infers the new ones.

**Fix.** Every record of a named statement has the types that production described, since its first execution may fail or lie in another slice. A replay parses with them
where `replay/Inference` finds no change that could alter inference. For that the base records the versions of extensions. Elsewhere the test server infers them as before, so nothing is hidden.

**Left open at first.** Beside such a change or on another version, the statement's age cannot be told from the change. A control infers too, so that it gets the same error and excuses it.
Nor does a capture have the types of a statement that its client never had described. Two ways were considered and not built:

- The gateway parses each older statement again on production. That takes locks in the client's session, and can wait behind a migration.
- Always parse with production's types, and compare the inferred ones once. The mismatch stays, and a real change is lost if that one execution is in doubt.

**Tests.** `replay/prepared-before-a-column-is-widened`, and in `pg-verdict`: `parameter-keeps-its-first-type`, `new-version-infers-another-type` and `widened-column-beside-an-upgrade`.

## Beside an upgrade

The second of those ways was built after all, with two changes that answer its objections. The difference is undecidable and no mismatch, and it marks every execution in that session.
The statement runs with production's types, so its writes land and nothing later is in doubt. The test server parses it once more in each session, with the client's own types.

That is only for a statement that can be older than a migration: it is from before the start or runs after a schema change, and it uses a table or a routine of the database's own.
The age alone was the first idea. But a pool prepares nearly everything before the start, so it would have excused `new-version-infers-another-type`, where no migration can be the cause.
At first, a statement that named a changed table or routine still had its types inferred, since that change is what the user is testing. If production had migrated the same table under that statement, the mismatch was false.

## Statements that were never described

This was real, and on an unchanged server: libpq's client sent four bytes for an untyped parameter, and the replay gave `regressions` (`replay/undescribed-statement-keeps-its-types`).

| Option | Why not |
|---|---|
| The gateway sends a Describe of its own | It is one more message in the client's transaction that can fail, as after a Close between Bind and Execute. |
| Guess the type from a value's length | Four bytes are an integer, a date or a real, and text has no such clue. |
| **Read `pg_prepared_statements` with the session's state** | Chosen. The start reads that view anyway, in a transaction of its own. |

That left an undescribed statement that is parsed during the capture, and first run after a migration in it.

The same work showed that a session's second capture lacked its statements' described parameters, since the mark "recorded" outlived the first. A widened column was then `consistent` (`judging/second-capture-has-parameter-types`). A start now clears the mark.

**Test.** `judging/aged-parameters-beside-an-upgrade`.

## On a table that the test database changes too

A new column that no statement named was enough for `regressions` (`judging/aged-parameters-on-a-changed-table`). "Uses changed code" had been borrowed from the rules for errors, and is far wider than "can infer another type".

| Option | Why not |
|---|---|
| Doubt every aged statement | A pool prepares nearly everything before the start, so a widened column under test would never be a mismatch. |
| Ask which type a changed column now has | Both migrations are usually from `int` to `bigint`. |
| Parse each statement in a second restore of the schema | It is exact, but is a control server in all but name, for each run. |
| **Count only the changes that inference consults** | Chosen, as `replay/ChangedTypes`. |

Those are a column's type without its length, a routine's signature without its body, and other definitions of types. A column counts if the statement names it, or may mean it by its position.
Where that rule errs towards "not reached", the server is still asked what it would infer, so the statement is undecidable.

Still open: one statement uses both the column that production widened and one that the test widens (`judging/aged-parameter-beside-a-retyped-column`).

## Parsed during the capture, and never described

libpq's `PQprepare` sends a Parse and a Sync. After a migration, the replay's first Parse inferred the new type (`replay/undescribed-statement-first-runs-after-a-migration`).

| Option | Why not |
|---|---|
| Parse it in the replay where production did | Each Parse would have to be ordered against schema changes, and carried over cuts. |
| Read `pg_prepared_statements` at its first Bind | That builds a row for each of the session's statements, every time. |
| Describe it ahead of its first Bind | That takes the statement's locks before its snapshot, where a Bind takes them after. |
| **Describe it right behind its Parse** | Chosen. |

The objection above was to a Describe at execution. Right behind the Parse the statement exists and its locks are held, and if the Parse fails the server skips both.
Two exceptions were found by reading. A pooler may answer a Parse by itself. And a name is kept as UTF-8 text, so one in another encoding would go back with other bytes, and fail the client's transaction.
Neither gets a Describe, and `replay/undescribed-statement-behind-a-pooler` is open. The cost is one message and its reply for each such Parse, and was not timed.

## One parameter at a time

Both open cases are closed.

- `text/Operands` finds the column, routine or type beside each parameter. One that stands beside an unchanged name keeps production's type, and the server infers the others. A wrong guess in that direction
  makes the statement undecidable, since the server is still asked apart. A parameter beside no name, as in a `UNION`'s list, is inferred as before.
- Behind a pooler the capture lacks the types. But a lone Parse has had a step of its own since format 4, so the first option above had become cheap: the test server describes it there, and the session keeps those types.
  Where it has no step, the error is judged instead (`replay/AgedTypes`). Trying other types until the values fit was rejected: four bytes fit several, and a wrong one would store a wrong row.

Code that computes `DEALLOCATE` is alike: the replay prepares other statements than its client did. A session that runs unreadable code now parses the replay's own afresh from then on. Any other 26000 for one of the replay's own names, where production had none, now ends the run as inconclusive.
It is caught on the connection, since it can strike any of the replay's own statements, also behind the client's (`replay/computed-deallocate-is-no-regression`).

## A parameter beside no name

Inferring it gave `regressions` if the statement named a changed column anywhere (`judging/aged-parameter-in-a-union`). The default was the wrong way round: a wrong "unchanged" costs an undecidable request, and a wrong "changed" a false verdict.
So it now keeps production's type, and the server is asked apart. The item before it in a select list no longer counts as its operand. Matching a `UNION`'s columns by position was not built, since it would mend one construct of many.

The price: where the change under test does retype such a parameter of an aged statement, the run is `inconclusive` and not `regressions`.
