# A full disk on production was not named

**Found by** an independent model-run test of faults. `capture start` and `capture stop` failed with "current transaction is aborted".

**Cause.** Exporting the snapshot failed, and so failed its holder's transaction. The reader then checked that the snapshot still stood, and that check's error replaced the first.

**Fix.** A read exports the snapshot ahead of its tries, so that error is reported as it is.

**Cost.** None. **Test.** `capture/full-production-disk-is-not-named`.
