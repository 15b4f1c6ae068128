# Changes on production that a capture missed

**Found by** independent model-run tests of faults, of verdicts and of clients' records on PostgreSQL. Each capture was complete, and its replay on an
unchanged server reported a regression, or was inconclusive where the capture should have had a gap.

| Change | Cause | Fix |
|---|---|---|
| A delete, where the log cannot be read | Only a row could show a write. | `RowBalance` holds each table's digest and row count against the recorded writes. |
| A write to an unlogged table beside an `ANALYZE` | Only commits with no trace were suspected. | The same, and analyses are suspected if there are more of them than autovacuum has counted. |
| A write to an unlogged table that was then dropped | The stop looked only at the tables that were left. | The start lists them, and the log shows each that is made. |
| A role's attribute, or the database's rights | The log's records of them counted as harmless. | `Surroundings` compares them at both ends. Two changes to roles may undo each other, and are a doubt. |
| A reload of settings | They were read at the start only. | The same, with the times of the reload and of the files. |

The statistics' counts of deleted rows were not used: they lag, and count deletes that were rolled back. Suspecting every analysis would have
given a doubt to each capture of a database with an unlogged table.

**Cost.** A few catalog queries and one more connection at each end. Two new passwords in a window are a doubt, and so is any reload if Reprise's user is no superuser.

**Tests.** `capture/known-direct-delete-leaves-a-complete-capture`, `capture/unlogged-delete-unnoticed`, `capture/direct-role-change-unnoticed`,
`capture/reload-during-a-capture`, `capture/setting-changed-and-changed-back`, `capture/direct-load-of-a-staging-table-unnoticed` and `BypassIT`. Two tests there expected a doubt for a delete,
which is now a gap. They use an update that a client overwrites.
