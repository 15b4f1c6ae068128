# Two tests could fail with nothing wrong in the product

**Found by** CI.

- `LoginIT` leaves its server in a smart shutdown. Once the last session had closed, the server could end between the clean-up's look at its PID file and its `pg_ctl stop`.
  The test now stops the server while that session still holds it. Its assertion is unchanged.
- `CasesIT` took an open bug for fixed after four passes in a row. `reports/slower-half-is-a-fifth-slower` passes by chance, so four could come with the bug still there. It now takes twelve.
  A case that is not marked open still runs once.
