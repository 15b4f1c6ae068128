# A dead server looked ready

**Found by** an independent model-run test of the gateway. With production down, `pg_isready` succeeded at a gateway, and libpq did not try its next host.

**Cause.** The gateway answered with SQLSTATE 08006. libpq takes any error but 57P03 for a running server's.

**Fix.** It answers with 57P03.

**Cost.** None. `pg_isready` exits 1, where directly it exits 2.

**Tests.** `proxy/dead-server-looks-ready`.
