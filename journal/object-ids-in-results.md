# Results that depend on objects' IDs

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** An unchanged server gave `regressions` for a stored table ID that was compared with `'parcel'::regclass`, for an array of rows in
binary form, and for `(t).ctid`, `hashenum` and a `regclass` column cast to `oid`.

**Cause.** A restore gives objects other IDs. The analysis knew an ID only as the result of a cast, trusted every comparison, and knew only two kinds of
type whose binary form holds IDs. It also took any type whose name begins with `reg`, such as `region`, for one.

**Fix.** Columns of the `reg` types count as IDs too. An ID is exact only where it is printed, or tested for equality with another name. A bare number that meets
one, an order of them, and the functions that hash or send them are in doubt. So is a binary `COPY TO` with a column that may hold one.

Translating stored IDs at the restore lost: nothing says which catalog an `oid` column refers to.

**Tests.** `judging/stored-table-id-is-a-regression`, `binary-array-of-records-is-a-regression`, and `AnalysisIT.doubts`.
