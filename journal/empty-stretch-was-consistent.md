# A stretch that compared nothing was consistent

**Found by** an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A capture's only session ran nothing. A whole replay was `inconclusive`, and `--from 1` was `consistent`.

**Cause.** A slice of a sliced run may be empty, since the run asks for a request among all of them. `Verdicts.unsure` took a stretch for such a slice.

**Fix.** Only a try at a slice is spared. The fault tests' checker and `SlicesTest` had expected `consistent` of an empty stretch, and now expect `inconclusive`.

**Test.** `slices/stretch-of-a-silent-session-is-consistent`.
