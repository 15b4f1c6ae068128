# Dynamic SQL took a column's collation into a fence

Found by an independent model-run test of this round's changes.

**How it showed.** A routine built its command from a column with a collation of its own. Each call failed in a replay with 42P22.

**Cause.** The variables of `reprise.runs` take their argument's collation, and were compared with one in "C".

**Fix.** The command is passed in "C".

**Tests.** `replay/dynamic-sql-with-a-collated-value`.
