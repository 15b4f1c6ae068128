# A returned default is not exact

Found by an independent model-run test of recording and replay.

**How it shows.** A generated default that `RETURNING` shows rounded, or as a range of times with an abbreviated zone, gives a false regression.

**Cause.** `InputText.of` takes any text for exact, but for that of a plain `timestamptz`.

**Fix.** None yet. Distrusting floats of up to 15 digits was weighed and not built: an exact `random()` is often that short, so ordinary captures would get doubts by chance. The ordering would have to follow each session's formats.

**Test.** `src/test/cases/proxy/returned-default-is-not-exact.sh`.
