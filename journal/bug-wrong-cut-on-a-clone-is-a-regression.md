# A wrong cut on a clone is a regression

Found by an independent model-run test of physical clones.

**How it shows.** A migration filled a column otherwise on the way to a cut, and the stretch gave regressions.

**Cause.** The last rows of an altered table are unknown on a clone, and `CutProof` took unknown for equal.

**Fix.** A table that was written on the way, and whose last rows are unknown, is unverified.

**Tests.** `clones/wrong-cut-on-a-clone-is-a-regression`.
