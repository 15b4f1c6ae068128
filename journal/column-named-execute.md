# A column named `execute` broke a routine in the replay

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A function chose among the columns `read`, `write` and `execute` with `CASE`. Each call failed in the replay with a syntax error, so an unchanged server gave `regressions`.

**Cause.** A restore wraps the text of each `EXECUTE` in a check. Any `execute` behind `THEN`, `ELSE` or `IN` counted as that command.

**Fix.** It is no command if a bracket or an `END` closes behind it before the next semicolon. The other words that are looked for there need a second keyword, or only add a doubt.

**Cost.** None.

**Tests.** `replay/column-named-execute`, `GivenCommandsTest`.
