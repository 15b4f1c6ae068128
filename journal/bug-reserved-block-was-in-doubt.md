# A reserved block of keys was undecidable

**Found by** a model's review of changed tests. `SELECT setval(s, nextval(s) + 9)` differed whenever another session's draw passed it.

**Cause.** No probe can see a draw that a `setval` has covered.

**Fix.** The result is that draw plus the statement's constants and arguments, so `ReservedBlock` works it out, and the replay hands it out as any other. No order is needed.

**Left.** The same inside a routine, or with other arithmetic, is still in doubt.

**Cost.** None. **Test.** `replay/reserved-block-is-in-doubt`.
