# An index on a function of `coalesce(column, …)` refused a start

**Found by** an independent model-run test of the operator's tools.

**Cause.** `PlannedCode` took any argument with `COALESCE`, `NULLIF`, `CASE` or `IS` for one that the planner may make constant.

**Fix.** The planner decides none of those while the first operand is unknown, so they vary if that does. `IS NULL` varies with its operand.

**Tests.** `capture/index-on-a-coalesce-refuses-the-start`. `security/planned-code-is-not-run-as-the-admin` shows that a constant first operand is still refused.
