# After a failover by name, clients reached the old server

**Found by** an independent model-run test of the gateway. 15 s after production's name had moved, the old server confirmed a new client's write.

**Cause.** The JVM keeps each name for 30 s, whatever its time to live.

**Fix.** Nodes and commands cache no names. As libpq does, a connection now tries each of a name's addresses, and a cancel goes to the address of its session.

**Cost.** One look-up for each connection, off the loop.

**Tests.** `proxy/failover-by-name-keeps-the-old-server`, `proxy/name-has-several-addresses`.
