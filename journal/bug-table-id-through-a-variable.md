# `TG_RELID` that went through a variable was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** An audit trigger set `entry.relid := TG_RELID` and inserted `entry`. A restore gives the table another OID.

**Cause.** The doubt came only where the name itself was stored as a number. Assignments, arguments and JSON builders lost track of it.

**Fix.** The rule is turned round. Any use of `TG_RELID` is in doubt, unless it is compared, cast to a `regclass` or inserted into one.

**Tests.** `DoubtRulesIT`.
