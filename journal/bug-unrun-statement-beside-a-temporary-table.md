# The statements of an idle session with temporary tables were never checked

**Found by** a model-made review of the fix for other idle sessions.

**How it showed.** A session with a temporary table had prepared a statement, and was idle for the whole capture. A change that broke the statement was `consistent`.

**Cause.** Its greeting would have raised a doubt about the state that no replay can copy, so it was not greeted.

**Fix.** Its statements are recorded under another ID, as those of an idle holder of advisory locks are. One that fails for want of the temporary table is excused, unless a change may be behind that.

**Cost.** A replay connects one more session. On a changed server, a statement whose temporary table hides a lasting one with other columns can make the run `inconclusive`.

**Test.** `judging/unrun-statement-beside-a-temporary-table`.
