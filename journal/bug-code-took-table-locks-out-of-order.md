# Code took table locks out of order

**Found by** an independent model-run test of the ordering. A run stopped on a lock wait after `TRUNCATE`, `LOCK` or `ANALYZE` in a routine.

**Cause.** Only a top-level command wrote every table at its own step. In code it read them until its commit, and so ran ahead of an earlier reader. `ANALYZE` in code touched nothing.

**Fix.** Any statement whose code may define something, or cannot be read, writes every table at its own step. It counts as having waited if any other session ended meanwhile, since a reader's locks are in no stamp. `ANALYZE` in code locks one object of its own.

**Not chosen.** Marking it exclusive, as a top-level command is. Each failure of it would then be in doubt, even on an idle server.

**Cost.** Such a statement is a barrier twice, where only its commit was one. If it fails beside readers, it is in doubt as a race.

**Tests.** `ordering/truncate-in-a-procedure-overtakes-a-read`, `ordering/code-waits-for-a-readers-table-lock`, and a pair in `objects-in-order.txt`.
