# Pgpool-II hung recorded sessions

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** With production's URL at Pgpool-II 4.3, `up`, `check` and the start succeeded. While the capture recorded, a plain `INSERT` hung for good.

**Cause.** Pgpool-II follows extended messages itself, and stalls on the probes'. It passes on the server's own cancel keys, so nothing took it for a pooler.

**Fix.** A start and `check` refuse a peer that answers `SHOW pool_version`. Capturing through it was not attempted: it would take probes that fit its own tracking, and it may send reads to other servers.

**Cost.** If production's URL has a host name, or leads through any proxy, each start leaves one error in the server's log.

**Tests.** `capture/pgpool-is-refused` has a stand-in that answers that command, since Debian's package would upgrade the tests' PostgreSQL. The tester's script, with the real Pgpool-II, was run by hand. It showed that a first fix, which asked in the extended protocol, passed the stand-in and missed the real one.
