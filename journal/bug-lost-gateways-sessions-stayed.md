# A lost gateway's sessions used up the test server's connections

**Found by** an independent model-run test of resuming. A test gateway's machine lost power, and the next attempt met `max_connections`.

**Cause.** Only gateways closed a lost attempt's sessions. The server keeps those of a dead machine until its keepalive.

**Fix.** The coordinator ends them on the server, before it reads the lost database. So does a sliced run after a failed try.

**Cost.** None.

**Tests.** `slices/lost-gateways-sessions-block-a-replay`.
