# An implicit cast to text failed every start

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With `CREATE CAST (integer AS text) … AS IMPLICIT`, `check` and every start failed with "operator is not unique: unknown || integer".

**Cause.** Reprise's own SQL joined text and numbers with `||`. Casts have no schema, so a safe search path does not keep them out.

**Fix.** Each such operand has its own cast. They were found by reading every `||`, and two more by running the whole job under the casts that PostgreSQL had until 8.2.

**Test.** `capture/implicit-casts-to-text`. It covers a whole and a sliced replay with row changes, and no clone.
