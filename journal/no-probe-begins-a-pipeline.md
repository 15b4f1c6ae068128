# No probe begins a pipeline

**Problem.** The probes of a Bind are Executes. If the client did not execute that Bind, they began a pipeline that it had not, and on PostgreSQL 18 an implicit block.
Six fixes undid that afterwards, with a Sync and new Binds (`Rerun`, `LeftBlock`). Three of them repaired faults of that undoing, and two cases stayed open.

**Choice.** Outside a block and a pipeline, a Bind waits for the client's next message, and is probed only if its Execute follows. The server sends no BindComplete
before a Flush or a Sync, so no client waits for that. Empty statements, which begin no pipeline, get no probe. All the undoing is deleted.

| Not taken | Why |
|---|---|
| Probe a Bind that a Flush follows | The client may send anything next. |
| Bind again under probes when the Execute comes | The query would see commits from after its BindComplete. |

**Cost.** A query that is sent as Bind, Flush and Execute outside a block is placed by the clock, so a commit beside it can put it in doubt. A write loses nothing,
as its Execute takes the snapshot. Such a Bind and its Execute are copied once in the gateway.

**Tests.** `proxy/execute-behind-a-bind-is-in-a-block`, `proxy/departed-tap-leaves-its-pipeline`, `proxy/commit-between-a-bind-and-its-execute`, and the earlier fixes' cases.
