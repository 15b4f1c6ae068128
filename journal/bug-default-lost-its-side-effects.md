# A default lost its side effects

**Found by** an independent model-run test of the ordering. A run stopped on a lock wait when a column's default took an advisory lock.

**Cause.** A default is followed by itself, and a handful of its effects were copied to the statement.

**Fix.** `SideEffects` adds its locks, session changes, notifications, handlers, large objects and deferred work too.

**Tests.** Pairs in `objects-in-order.txt`.
