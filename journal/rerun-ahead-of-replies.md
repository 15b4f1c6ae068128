# A rerun committed a write that was still unanswered

**Found by** a differential run of random pipelines, made for [the fix of queries behind probes](query-behind-probes.md). A client sent an unused Bind, an Execute of an insert
from `PREPARE`, and `ALTER SYSTEM`. Directly the command fails and the insert rolls back. Through a recording gateway both took effect. The command also ran behind an error.

**Cause.** For `ALTER SYSTEM`, `CREATE SUBSCRIPTION` and, on PostgreSQL 18, a call that may commit, `proxy/Rerun` sends a Sync first if only probes have run.
It judged that from the replies so far, while others were still due.

**Fix.** Such an Execute is put back until all before it is answered, and is then judged again. A wait in `Tap.mayTake`, the first idea, would come too early:
a cancel that falls on the Execute sends its failing message after that.

**Cost.** One more round trip for those commands, only behind an unused Bind.

**Test.** `proxy/rerun-commits-an-unanswered-write`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
