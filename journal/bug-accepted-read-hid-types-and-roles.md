# An accepted read hid a change of types or roles

**Found by** an independent model-run test of the operator's tools. A read whose rows a clock picks was accepted. After a change of owner, membership or `BYPASSRLS` it gave every tenant's rows, and after a column's new type other values. Each run was `consistent`.

**Cause.** Only changed code, versions and settings were held against an accepted result.

**Fix.** So are changed columns, types and inheritance of the tables that it uses. If any owner or role has changed, so is every table with row security. Each is an untested part, which the user can accept by name.

**Not chosen.** Following single columns. A whole row, as in `to_jsonb(t)`, names none.

**Cost.** A test of a retyped column needs one more accepted line for each accepted statement on its table.

**Tests.** `accepted-read-meets-types-and-roles.sql`.
