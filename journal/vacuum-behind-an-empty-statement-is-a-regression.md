# VACUUM behind an empty statement was a regression

**Found by** an independent model-run test of pipelines. `VACUUM` or `DISCARD ALL` followed an empty statement with no Sync between, and succeeded.
In a replay on an unchanged server it failed with 25001.

**Cause.** The empty statement is recorded in the command's transaction, which the replay then runs in a block.

**Test.** `replay/vacuum-behind-an-empty-statement-is-a-regression`.

**Fix.** `Assembler` opens no block for a command that commits by itself, if only empty statements precede it.
