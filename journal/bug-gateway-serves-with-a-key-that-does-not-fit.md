# A gateway served with a key that did not fit its certificate

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After half a renewal of `sql_port.crt`, `up` exited 0, and every client that used TLS failed.

**Cause.** Nothing checked the pair. Only a client does, in the handshake.

**Fix.** A node makes one handshake in memory as it loads a pair, and exits with both files' names if that fails. Parsing the key a second time was rejected, since it might refuse forms that TLS takes.

**Cost.** One handshake for each pair at a node's start.

**Tests.** `operations/gateway-serves-with-a-key-that-does-not-fit`.
