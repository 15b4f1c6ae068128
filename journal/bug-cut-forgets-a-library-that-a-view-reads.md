# Behind a cut, a view found an extension's setting undefined

**Found by** a model-made review of the fix for such reads in statements and routines.

**How it showed.** A session loaded an extension's library before a cut, and read its setting through a view behind it. The stretch gave `regressions`.

**Cause.** Only statements and routines were searched for such reads.

**Fix.** So are views and policies, and the views that use those. No cut is offered in a session before its last such read.

**Left.** A library is still known by a list of prefixes.

**Test.** `slices/cut-forgets-a-library-that-a-view-reads`.
