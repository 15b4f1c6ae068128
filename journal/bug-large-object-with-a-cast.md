# A large object whose OID was cast never passed

**Found by** an independent model-run test of the last release.

**How it showed.** `SELECT lo_from_bytea(0, $1)::bigint` got another OID in the replay, and the run was `inconclusive`.

**Cause.** Only a lone call was recognised, by its tokens, and only a table's one `oid` column.

**Fix.** `MadeObjects` follows the call through the parse tree, to the places in a result or the columns of a write that get its whole value. That covers casts, other columns beside it, subqueries, `WITH` and several objects in one row.

**Tests.** The script `large-objects-in-other-forms`.
