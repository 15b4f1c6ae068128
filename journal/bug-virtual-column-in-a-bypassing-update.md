# A bypassing update beside a virtual column was not applied

**Found by** an independent model-run test of row changes on PostgreSQL 18.

**How it showed.** The run was `inconclusive`, after error 428C9.

**Cause.** A table's prepared function leaves virtual columns out, and its list of computed columns came from the same query. So the update assigned one.

**Fix.** That list comes from the catalog, as it does for a table with no such function.

**Test.** `row-changes/direct-update-beside-a-virtual-column-is-not-applied`.
