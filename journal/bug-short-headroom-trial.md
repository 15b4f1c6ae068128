# `headroom` kept an impossible pace

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** It said 5.6 times production's pace where sleeps allow under 5.

**Cause.** A trial of half a second could be 100 ms late, which hides an overload of a fifth.

**Fix.** The allowance is also at most 5% of the trial's length.

**Tests.** `PaceSearchTest`.
