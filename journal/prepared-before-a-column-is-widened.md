# A statement that was prepared before its column was widened

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A pooled asyncpg session had prepared an update, and a migration changed the column from int to bigint, before or during the capture. Production ran it. A replay on an unchanged server failed with 08P01, and gave `regressions`. From varchar to text, it gave 42804 for the parameter's type.

**Cause.** The server fixes inferred parameter types at Parse. The capture's statement has only the types that the client declared (`proxy/Transcript`, `complete`), and `replay/Attempt` parses with those, so the test server infers the new ones.

**Fix.** Every record of a named statement has the types that production described, since its first execution may fail or lie in another slice. A replay parses with them
where `replay/Inference` finds no change that could alter inference. For that the base records the versions of extensions. Elsewhere the test server infers them as before, so nothing is hidden.

**Still open.** Beside such a change or on another version, the statement's age cannot be told from the change. A control infers too, so that it gets the same error and excuses it.
Nor does a capture have the types of a statement that its client never had described. Two ways were considered and not built:

- The gateway parses each older statement again on production. That takes locks in the client's session, and can wait behind a migration.
- Always parse with production's types, and compare the inferred ones once. The mismatch stays, and a real change is lost if that one execution is in doubt.

**Tests.** `replay/prepared-before-a-column-is-widened`, and in `pg-verdict`: `parameter-keeps-its-first-type`, `new-version-infers-another-type` and the open `widened-column-beside-an-upgrade`.
