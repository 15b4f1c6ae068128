# A cut repeated a SET under other settings

**Found by** an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A session computed a setting from a time, and then changed its time zone again. After a cut the setting had another value, and an unchanged server gave `regressions`. So it did
with a value that was sent in an earlier client encoding.

**Cause.** A cut repeats only the last `SET` of each name. But a value depends on the settings under which it was read.

**Fix.** A superseded setting that decides how text is read or a value is cast is repeated too, if a `SET` that still counts ran under it. Stored captures need no change.

Forbidding the cut lost on paper: pools set a path and a cast value for every request.

**Test.** `slices/slice-computes-a-setting-anew` and `slice-reads-a-setting-in-another-encoding`.
