# A health check made a gap

**Found by** an independent model-run test of the gateways, as a lead. A gateway was drained in a capture and started again. One `pg_isready` then cost the capture.

**Cause.** A life that could not join a capture marked it at its first connection.

**Fix.** It does so at its first request to the captured database, which waits for that mark as a connection did. A login still waits until a new or drained gateway has reached
the recorders, so that a load balancer passes it over. What a login trigger writes is a write past the gateways.

**Cost.** Each session's first request takes one more turn of its loop.

**Test.** `capture/health-check-makes-a-gap`.
