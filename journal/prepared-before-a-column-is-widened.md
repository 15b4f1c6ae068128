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
A statement that names a changed table or routine still has its types inferred, since that change is what the user is testing. If production had migrated the same table under that statement, the mismatch is false. A control excuses it.

## Statements that were never described

This was real, and on an unchanged server: libpq's client sent four bytes for an untyped parameter, and the replay gave `regressions` (`replay/undescribed-statement-keeps-its-types`).

| Option | Why not |
|---|---|
| The gateway sends a Describe of its own | It is one more message in the client's transaction that can fail, as after a Close between Bind and Execute. |
| Guess the type from a value's length | Four bytes are an integer, a date or a real, and text has no such clue. |
| **Read `pg_prepared_statements` with the session's state** | Chosen. The start reads that view anyway, in a transaction of its own. |

Left: an undescribed statement that is parsed during the capture, and first run after a migration in it.

The same work showed that a session's second capture lacked its statements' described parameters, since the mark "recorded" outlived the first. A widened column was then `consistent` (`judging/second-capture-has-parameter-types`). A start now clears the mark.

**Test.** `judging/aged-parameters-beside-an-upgrade`.
