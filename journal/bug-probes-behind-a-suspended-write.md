# Probes behind a row limit still changed what a client saw

**Found by** reading the earlier fixes for [a suspended write](bug-probe-shows-a-suspended-write.md) and for [a probe's `currval`](bug-probe-asks-an-undefined-currval.md).

**Cause.** Behind any Execute with a row limit, the gateway avoided beginning a command. Where code may deallocate it could not, so a pipeline's next statement saw the suspended write. Elsewhere it could not try `currval` first, so an insert could fail with 55000.

**Fix.** Those probes now wait until it is known whether they may begin a command. They may if the portal has ended, or if the client's next message begins one, as its usual Sync does.
Only otherwise do they use what was parsed ahead, and then they ask for no sequence whose value the session may lack. If nothing could be parsed ahead, the rest passes unprobed, with a gap.

**Not taken.** To hold the Execute until the next message has come. That would delay the client's write, and not only the probe.

**Cost.** A pipeline of such writes takes a round trip for each.

**Left.** Where not every user may run PL/pgSQL and read the catalog, `currval` is still not tried first. Leaving it out there would lose every draw.

**Tests.** `proxy/suspended-write-where-code-may-deallocate`, `proxy/probe-fails-a-limited-write-that-reads-its-sequence`.
