# A pooler moved a session to production unrecorded

**Found by** an independent model-run test of the gateway's fixes. A capture was complete with 1 of 101 requests.

**Cause.** A session of another name was asked for its database once. In transaction mode, a reload can move it between any two transactions.

**Fix.** An answer of "elsewhere" holds for 10 ms. The session is asked again ahead of any later transaction, and of its end. If it is then in the captured database, the capture has a gap for what has passed since the last answer.

**A fix that did harm.** At first an idle session was asked too, 100 ms after its last request. A busy pooler queued that question, and its `query_wait_timeout` disconnected a client that had asked for nothing. An independent model-run test of the fix found that.

| Not taken | Why |
|---|---|
| Ask inside the client's transaction | The server of another database would get probes, which nobody has shown to be harmless there. |

**The same mistake.** SQL on a replication connection made a gap only under the URL's own name. Behind a pooler, it now does under any, since such a connection cannot be asked.

**Cost.** During a capture behind a pooler, a session of another database runs one small query for each transaction, and at most 100 a second. In a busy pool it queues twice.

**Left.** Reads that follow a move within 10 ms of an answer, if the session then stays idle until the stop. And a name that is pointed at production and away again between two answers.

**Tests.** `proxy/poolers-repointed-name-goes-unrecorded`, `proxy/poolers-name-is-repointed-under-an-open-session`, `proxy/poolers-idle-client-is-disconnected`, `proxy/sql-on-a-replication-connection-by-a-poolers-alias`.
