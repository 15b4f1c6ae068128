# A lost piece of a `COPY` passed for a crash of the server

**Found by** an independent model-run test of the gateway and the recorders.

**How it showed.** With every copy of one piece damaged, a replay on an unchanged server gave `regressions`: the `COPY` "crashed the test server".

**Cause.** A piece that could not be fetched closed the test connection. The run went on from a cut, lost the connection at the same request, and blamed that.

**Fix.** The steps fail with the reader's error, and the connection stays until the attempt ends, so no lock is freed early either. The run is `inconclusive` and names the piece.
The gates' other reads of a capture already failed their step.

That alone exited 4 where the manual promises 3, and perhaps hours into a run. So a whole or sliced replay now first has a recorder check each piece, and is refused.
That reads the `COPY` data from one recorder's disk once more. A stretch is not checked, so that it can still leave a lost piece out.
Turning the failed step into a refusal was considered: a refused run is deleted, and its mismatches would go with it.

**Test.** `replay/lost-copy-data-is-a-regression`.
