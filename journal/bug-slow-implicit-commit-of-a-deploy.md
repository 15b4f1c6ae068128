# A slow commit of a deploy outside a block gave a false regression

**Found by** a model's reading of the code. A `CREATE OR REPLACE FUNCTION` waited a second for a synchronous standby. A transaction that began meanwhile kept the old function, and the replay gave it the new one.

**Cause.** No record dated the end of a commit that has no `COMMIT`, so it was taken to last at most 0.1 s.

**Fix.** The gateway records how long it took, if that was a millisecond or more.

**A failed first test** made the commit slow with a deferred trigger, and passed on the old code.

**Cost.** One more reading of the clock for such a transaction. **Test.** `ordering/begin-amid-a-slow-implicit-deploy`.
