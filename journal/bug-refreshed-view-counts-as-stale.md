# A refreshed view counted as stale, and was not compared

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** A refresh changed no row in production and stored 0 for every price in the replay. The run was `consistent`.

**Cause.** A view with one digest at both ends of a capture was taken as never refreshed.

**Fix.** Gateways note each view that a step may refresh, and it is compared if a change reaches it. The catalog cannot tell, since a concurrent refresh that changes no row leaves no trace.

**Tests.** `refresh-that-changed-no-row.sql`.
