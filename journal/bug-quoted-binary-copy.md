# A binary COPY with a quoted format lost its doubt

**Found by** an independent model-run test of clients. `COPY … (FORMAT "binary")` of an array of an enum was a false regression, since a restore gives the type another OID.

**Cause.** The format was known as a word or a string, and not as a quoted name. **Fix.** It is now.

**Cost.** None. **Test.** `AnalysisIT`.
