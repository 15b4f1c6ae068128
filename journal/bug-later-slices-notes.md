# A sliced verdict dropped later slices' notes

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** With five slices it counted 65 of 191 mended statements, and did not name a write that the new version had not run.

**Cause.** It kept the first three different reasons whole.

**Fix.** `SliceReasons` joins them by sentence, adds up the mended statements, and says when it leaves out sentences that differ only in numbers.

**Tests.** `slices/sliced-verdict-drops-later-slices-notes`.
