# `check` advised a step that kept the old password

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After production's password had changed, `check` said to run `reprise up`. That left the gateway running with the old one, so no capture could start.

**Cause.** The advice was written for a gateway that is down.

**Fix.** It says that a running gateway needs a `reprise down` first. `up` still restarts no production gateway, since that would cut its clients off.

**Cost.** None.

**Tests.** `operations/check-advises-a-step-that-keeps-the-old-password`.
