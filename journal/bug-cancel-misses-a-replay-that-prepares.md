# `cancel` could not end a replay that planned or restored

**Found by** a model-run reading of the code. [At first only its message was changed](cancel-denies-a-replay-that-prepares.md).

**Cause.** It asked only the test gateways, which learn of a replay after its restore.

**Fix.** If no gateway has a running replay, `cancel` leaves a word in each replay's reservation, and waits until the command has let go of the test database. The command looks for that word once a second, and then acts as on Ctrl-C.

**Cost.** After a killed command, `cancel` takes 8 s more to find that its reservation is dead. Without recorders it takes 15 s more, and then closes a stopped run's sessions as before.

**Test.** `replay/cancel-ends-a-replay-that-prepares`. Its first form failed once under load. It could take an autovacuum worker that waited for its lock for the restore, and so cancel too early.
