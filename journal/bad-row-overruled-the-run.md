# A failure on a bad row overruled the whole run

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A changed trigger stored a text that is no number, and a later `UPDATE` failed on it. The verdict was `inconclusive`, though the trigger's table differed at the end.

**Cause.** Such an error may come from the plan alone, and takes its transaction with it. So as a run's first mismatch it put every difference in doubt, even in tables that it cannot reach.

**Fix.** The stop follows what depends on the writes that may fail so, as it does for races. A table that differs outside that is a regression. If the failure can reach every differing table, the run stays `inconclusive`.

**Cost.** The stop keeps one more set of taints in a capture with such writes.

**Test.** `judging/known-changed-code-writes-a-bad-row`. The script `bad-rows-write-beside-change` has the harmless change that must stay `inconclusive`.
