# A sequence's narrowed range was no change

**Found by** an independent model-run test of recording.

**How it showed.** A job drew keys past the gateways. The test database got a `MAXVALUE` below them, and the run was `consistent`.

**Cause.** Only a cycling sequence's definition has its range. Any other bound was left for the replay's own draws to meet, but applied rows draw nothing.

**Fix.** A restore keeps each sequence's range. A run names one that was narrowed since, and is at best `inconclusive`.

Two other ways lost on paper. With the range in the definition, the usual change from `integer` to `bigint` would be inconclusive too. A check of production's last value misses a sequence that was set back.

**Cost.** A narrowed range is inconclusive even if all of production's values fit. A restore by an earlier release has no ranges, so it is not checked.

**Test.** `judging/narrowed-sequence-is-consistent`.
