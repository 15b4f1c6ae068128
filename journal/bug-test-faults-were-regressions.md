# Faults of the test server were regressions

**Found by** an independent model-run test of resuming. Three restarts within one long query, an ended parallel worker and a read-only disk each gave `regressions` on an unchanged server.

**Cause.** Every lost connection counted against its request, and a machine's errors were known by a few SQLSTATEs alone.

**Fix.** A session that ends with 57P01 blames no request. That code as an error is a fault, and so are the general codes that the server's file layer gives.

**Cost.** A statement that ends its own session each time stops the run as `inconclusive`.

**Tests.** `slices/three-restarts-blame-a-long-query`, `slices/ended-worker-is-a-regression`, `slices/read-only-disk-is-a-regression`.
