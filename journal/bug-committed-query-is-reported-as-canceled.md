# A committed query was reported as canceled

**Found by** an independent model-run test of the gateway. `INSERT ...; COMMIT` was stored, and its client got 57014, after a cancel during a wait for a standby.

**Cause.** The gateway commits its own block ahead of a `COMMIT` with no `BEGIN`. The cancel had caused no error, so it was still due, and struck the client's `COMMIT`.

**Fix.** No cancel fails that last part once its work is committed. If the server's own signal hits it, it is sent again. The warning of a canceled wait for a standby also uses the cancel up.

**Cost.** None.

**Test.** `proxy/committed-query-is-reported-as-canceled`.
