# A pooler moved a session to production unrecorded

**Found by** an independent model-run test of the gateway's fixes. A capture was complete with 1 of 101 requests.

**Cause.** A session of another name was asked for its database once. In transaction mode, a reload can move it between any two transactions.

**Fix.** An answer of "elsewhere" holds for 100 ms. Whatever passed under it must be followed by another such answer: once the session is idle after that time, or ahead of its end.
If that answer is the captured database, the capture has a gap from the first of those requests. A session with an old answer is asked before its next transaction, and then simply recorded.

| Not taken | Why |
|---|---|
| Ask ahead of each transaction | It doubles the transactions of other databases, and the pooler may still run the two on different servers. |
| Ask inside the client's transaction | The server of another database would get probes, which nobody has shown to be harmless there. |

**The same mistake.** SQL on a replication connection made a gap only under the URL's own name. Behind a pooler, it now does under any, since such a connection cannot be asked.

**Cost.** During a capture behind a pooler, a busy session of another database runs about ten small queries a second. One that is seldom used runs two for each transaction.

**Left.** A name that is pointed at production and away again between two answers.

**Tests.** `proxy/poolers-repointed-name-goes-unrecorded`, `proxy/poolers-name-is-repointed-under-an-open-session`, `proxy/sql-on-a-replication-connection-by-a-poolers-alias`.
