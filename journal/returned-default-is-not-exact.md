# A returned default is not exact

Found by an independent model-run test of recording and replay.

**How it shows.** A generated default that `RETURNING` shows rounded, or as a range of times with an abbreviated zone, gives a false regression.

**Cause.** `InputText.of` takes any text for exact, but for that of a plain `timestamptz`.

**Test.** `src/test/cases/pg-clients/returned-default-is-not-exact.sh`.
