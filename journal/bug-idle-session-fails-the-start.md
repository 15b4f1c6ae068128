# An idle session failed the start

**Found by** an independent model-run test of the gateway. Its driver had sent Close and Flush, and the start waited for it in vain.

**Cause.** Any message with no Sync behind it counted as an open transaction.

**Fix.** A Close does not, since it begins none on the server.

**Cost.** None.

**Tests.** `proxy/idle-session-fails-the-start`.
