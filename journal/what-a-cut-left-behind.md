# What a cut left behind

Found by an independent model-run test of slices on PostgreSQL.

**How it showed.** With `--from` or `--slices`, an unchanged server gave `regressions` or no verdict.

| Test | Cause | Fix |
|---|---|---|
| `slices/slice-loses-an-applied-commits-lock` | An update after `FOR UPDATE` fails the key checks of older snapshots. Applied as row changes, it does not. | No cut splits a transaction that locked rows and committed during one that got 40001 where it shared rows. |
| `slices/slice-forgets-a-failed-calls-setting` | A failed call's custom setting stays defined, and the survey skipped failed statements. | It keeps cuts away, as a call that succeeds does. |
| `slices/slice-prepares-without-its-local-path` | The `PREPARE` was repeated without its `SET LOCAL`. | A `PREPARE` after a change of a setting in its transaction keeps cuts away. |
| `slices/slice-repeats-a-setting-in-the-wrong-role` | Only the last `RESET ROLE` was kept. | Changes of the user supersede each other only with nothing left between them. |
| `slices/slice-repeats-every-set-config` | A literal value was part of a change's name, so none was superseded. | It is left out, as a parameter is. |
| `slices/update-of-an-all-null-row` | An old row of nulls is empty, and was taken for an unchanged key. | Only a unique key can be left out. |

Keeping cuts from every transaction with `FOR UPDATE` lost: under load those overlap without end.

**Cost.** Some cuts move further back. The stop remembers the last 200,000 transactions that locked rows.
