# One old `PREPARE` ended every replay

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** A pooled session still held a `PREPARE` on a table or column that was gone, or from another search path. Every replay ended at its login, with no request run.

**Cause.** A replay repeats a session's `PREPARE`s as it connects, and took a failure there for a session that cannot be made.

**Fix.** Production's server analyses such a statement again when it is executed. So does the replay: a blank statement holds the name, and the real one is prepared ahead of each `EXECUTE`, whose error any failure is.
A change on the test server that breaks such a statement is now a mismatch at its first use.

The first fix passed over every such failure, so a change that broke an unused `PREPARE` was `consistent`. An independent model-run test of the fix found that.
On a changed server the verdict now quotes it, as it does any statement that is prepared and never run.

**Left.** An `EXECUTE` inside a routine gets the blank statement.

**Tests.** `replay/earlier-prepare-no-longer-parses`, `judging/earlier-prepare-hides-a-change`.
