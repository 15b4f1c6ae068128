# An update of a portal's row made no gap

**Found by** an independent model-run test of the gateway. `WHERE CURRENT OF` named a portal from a Bind, which a replay lacks, and the capture was complete.

**Cause.** The gateway looked for such names only in `FETCH`, `MOVE`, `CLOSE` and `EXECUTE`.

**Fix.** It also looks behind `CURRENT OF`, in a statement or a `DO`.

**Cost.** One pass over each statement's tokens.

**Test.** `proxy/current-of-a-portal-makes-no-gap`.
