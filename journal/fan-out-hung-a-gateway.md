# A client that read its results in turn hung a gateway's large reads

Found by an independent model-run test of the store.

**How it showed.** One client sent a large `SELECT` on each of 100 connections, and read them one after another. The first got no byte, and other clients' scans hung too.

**Cause.** Large reads wait while too many clients are behind. Those clients were waiting for the read that waited for them, and nothing ended the wait.

**Fix.** Once no large read has got through for 15 s, those that are held back fail with 53200, which a capture has as an interruption.

Going on in small pages would serve them all, and lost: a statement reserves its sequence values page by page, so a page's size must not depend on the load.

**Cost.** Such a client gets errors where PostgreSQL, with a process for each connection, would answer. At the default heap it takes over 500 unread results.

**Tests.** `store-sql/fan-out-hangs-a-gateway` and `LargeScansTest`.
