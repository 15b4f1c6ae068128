# A statement that was prepared under `SET LOCAL ROLE` made every upgrade inconclusive

**Found by** an independent model-run test of clients.

**Cause.** A statement that is never run is parsed between transactions, as the session's user. That user could not use its schema.

**Fix.** A denial is excused as a missing table is: unless the statement may reach a change, which includes those to rights and roles.

**Test.** `slices/statement-prepared-under-a-local-role`.
