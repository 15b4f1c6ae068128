# A call that committed and then failed ran without end

**Found by** an independent model-run test of pipelines, with production on PostgreSQL 18. A procedure wrote a row, committed, and failed with 25001 on a `VACUUM`.
A recording gateway called it again and again, even once the client had left. Each call committed another row.

**Cause.** `proxy/Rerun` takes any 25001 for a refusal that probes have caused. The probe behind the call has been sent by then, and counts as one ahead of it.

**Fix.** An error never makes a call run again, since its Sync goes ahead of it. A command such as `VACUUM` runs again at most once.

**Test.** `replay/failed-call-runs-without-end`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
