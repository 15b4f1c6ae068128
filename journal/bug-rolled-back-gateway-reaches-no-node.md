# A rolled-back gateway that reached no node left no gap

**Found by** an independent model-run test of the operator's tools. A capture was complete with 0 of 100 requests.

**Cause.** The gateway told only Reprise's own nodes that it served.

**Fix.** [The argument that no fix exists](rolled-back-gateway.md) missed that such a gateway does reach production, and that the stop reads production's WAL. Before it serves without word, and then every 5 s, the gateway
emits a logical message with its life's name, and rolls that back. Every user may do so, no decoding shows it, and nothing stays in the database. The stop counts a life that it finds there as one that has left word.

| Not taken | Why |
|---|---|
| A restore point | It needs a further right. |
| A message that is not rolled back | Change-capture tools would pass it on. |
| A session that outlives the gateway | Nothing would end it if no capture is open, and it would hold up a smart shutdown. |

**Cost.** Its first clients wait for one more login, at most a second. While the recorders are away, such a gateway uses up a transaction ID every 5 s.

**Where the URL may not read the WAL,** the server's statistics carry the word. The gateway scans `information_schema.sql_sizing`, and the stop compares its count of scans with the start's. That needs no right and stores nothing.
The count names nobody, so it counts only against drained gateways that are silent, and only if the WAL is unread. A client's own scan, or a reset of the statistics, then makes a needless gap.

**Tests.** `capture/rolled-back-gateway-reaches-no-node`, `rolled-back-gateway-with-a-closed-wal`, `drain-with-a-closed-wal-makes-no-gap`.
