# An outage at a user's first login ended a replay

**Found by** an independent model-run test of resuming. The test server was away for 12 s, and the run could not be resumed.

**Cause.** A first login reads the account over a control connection. Those report an outage as the server's fault, and gateways waited only for failures of the kind "unreachable".

**Fix.** They wait for both. That covers the read of what crosses a cut too.

**Cost.** None.

**Tests.** `slices/outage-at-a-first-login-ends-a-replay`.
