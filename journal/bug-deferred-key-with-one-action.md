# A deferred key with one action lost its check

**Found by** an independent model-run test of the ordering. A commit got a false 23503 when another session had deleted the child meanwhile.

**Cause.** A key that acts on updates was taken to act on deletes too, so its commit read nothing.

**Fix.** A key on a table with deferrable constraints has its check beside its actions. The catalog need not say which event acts.

**Tests.** `ordering/deferred-key-with-an-update-action`.
