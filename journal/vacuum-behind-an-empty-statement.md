# VACUUM failed behind a Bind and an empty statement

**Found by** a differential run of random pipelines, made for [the fix of queries behind probes](query-behind-probes.md). The command got 25001 only through a recording gateway.
Behind an Execute of a statement from `PREPARE` it was the other way round: the gateway committed that write and ran the command, which fails directly.

**Cause.** `proxy/Rerun` judged from the recorded statements whether the client had begun a pipeline. An empty one is recorded and begins none. One from `PREPARE` begins one and is not recorded.

**Fix.** It asks `proxy/Pipeline`, which follows the server's replies. The diary's own account is deleted.

For a few commands it still [asked too early](rerun-ahead-of-replies.md).

**Test.** `proxy/query-behind-a-bind-is-recorded`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
