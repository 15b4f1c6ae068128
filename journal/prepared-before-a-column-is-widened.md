# A statement that was prepared before its column was widened

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A pooled asyncpg session had prepared an update, and a migration changed the column from int to bigint, before or during the capture. Production ran it. A replay on an unchanged server failed with 08P01, and gave `regressions`. From varchar to text, it gave 42804 for the parameter's type.

**Cause.** The server fixes inferred parameter types at Parse. The capture's statement has only the types that the client declared (`proxy/Transcript`, `complete`), and `replay/Attempt` parses with those, so the test server infers the new ones.

**Test.** `pg-clients/prepared-before-a-column-is-widened`.
