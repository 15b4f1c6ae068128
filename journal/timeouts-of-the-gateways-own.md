# A gateway's timeout hit statements that were in time

**Found by** an independent model-run test of the fixes to PostgreSQL's gateway.

| Case in `pg-clients` | Cause | Fix |
|---|---|---|
| `late-timeout-cancels-a-later-statement` | A session waited only 500 ms for the gateway's own cancel to reach the server. | It waits until the server has closed the cancel's connection, for up to five minutes. |
| `gateways-pause-counts-as-a-timeout` | The time between two Binds of a query counted as its own. | The count resumes with each Bind. |

**Cost.** After such a timeout, the session's next statement waits for as long as the server takes to accept a connection.
