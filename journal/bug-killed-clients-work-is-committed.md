# A killed client's work was committed

**Found by** an independent model-run test of the gateway. Directly, a call that sends notices is rolled back when its client is killed. Through a gateway it ran on and committed.

**Cause.** The gateway read up to 16 MiB more for a client that was gone, so no write of the server's failed.

**Fix.** The session ends at the first write that fails and that a server would have made too: a notice, an error, a ReadyForQuery or 8 KiB. Replies to probes do not count, so a request that was sent and forgotten still commits.
Closing the server's link is not enough: the server has gone on since that write, and may make no other before it commits. So it gets a cancel too.
A recorded session only ends its output, and listens for two more seconds, since an unknown outcome would be a gap.

The first fix went by the gateway's own failed write. A model-run test showed that probes bring a BindComplete out early, so that a first notice failed. The writes since the client's end are now counted as a server makes them.

**Cost.** The server may log a cancel where it would have logged a lost client. A statement that commits within a round trip of that write still commits.

**Tests.** `proxy/killed-clients-work-is-committed`, `proxy/departed-client-ends-as-directly`, `proxy/forgotten-request-is-rolled-back-at-its-first-notice`.
