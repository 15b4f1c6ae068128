# A slow probe put a waiter before its commit

**Found by** an independent model-run test of the ordering. A run stopped on a lock wait, behind deferred checks. It fits an earlier lead too, in which an insert of a unique value came before the commit that freed it.

**Cause.** A commit with deferred checks follows all that ended before the next snapshot's clock. A probe reads that clock after its snapshot, and a statement under one snapshot has no count of commits to hold it back.

**Fix.** Such an end stays behind any commit that was sent before it, that the snapshot does not see, and that frees a lock which it took.

**Cost.** In a capture with deferred checks, the stop keeps pending commits sorted.

**Tests.** `ordering/slow-probe-puts-a-waiter-before-its-commit`.
