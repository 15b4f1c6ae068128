# A lost piece of a `COPY` passed for a crash of the server

**Found by** an independent model-run test of the gateway and the recorders.

**How it showed.** With every copy of one piece damaged, a replay on an unchanged server gave `regressions`: the `COPY` "crashed the test server".

**Cause.** A piece that could not be fetched closed the test connection. The run went on from a cut, lost the connection at the same request, and blamed that.

**Fix.** The steps fail with the reader's error, and the connection stays until the attempt ends, so no lock is freed early either. The run is `inconclusive` and names the piece.
It exits 4, and not 3: a refusal would mean reading every piece before each replay. The gates' other reads of a capture already failed their step.

**Test.** `replay/lost-copy-data-is-a-regression`.
