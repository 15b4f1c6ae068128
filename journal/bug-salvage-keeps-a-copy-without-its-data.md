# A salvage kept a `COPY` whose data was never stored

**Found by** an independent model-run test of the gateway and the recorders.

**How it showed.** A gateway was killed while the recorders caught up. The salvage was `complete`, and its replay on an unchanged server gave `regressions`.

**Cause.** The pieces of a `COPY` are stored apart from the stream's blocks, and only the seal waits for them. The salvage took the records of an unsealed stream without looking for their pieces.

**Fix.** It verifies the pieces, which also gives each a second copy. A session ends before the transaction that lacks one, and what it committed from there on is applied as rows. Without row changes the capture ends there.

**Cost.** The recorders read each piece once more in a salvage.

**Test.** `capture/salvage-keeps-a-copy-without-its-data`.
