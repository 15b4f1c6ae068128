# An heir's dropped default hid its domain's

**Found by** an independent model-run test of the restore, as a lead.

**How it showed.** A child table had dropped the default that it inherited, so inserts got that of the column's domain. In a replay they got null, and an unchanged server had `regressions`.

**Cause.** `pg_dump` cannot say "no default" for an heir, and writes `DEFAULT NULL`. The server keeps that for a domain.

**Fix.** The start notes a `DROP DEFAULT` among the edits that a restore repeats.

**Test.** `restored-heir-without-a-default.sql`.
