# SQL on a replication connection

**Problem.** A gateway passed a session with `replication=database` unrecorded, though the server runs SQL on it. The capture was complete and lacked those requests.
So did one with `replication=f`, which is an ordinary session.

**Choice.** The server takes no extended messages there, so no probe can run. SQL makes a gap, and replication commands do not. The parameter is read as the server reads it.

**Tests.** `proxy/sql-on-a-replication-connection-is-unrecorded` and `ReplicationTest`.
