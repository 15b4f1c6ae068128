# Drawn values went to other rows

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** A routine's serial keys differed on an unchanged server: after it caught a duplicate, and when it ran `PERFORM f(id) FROM t`.

**Cause.** A replay keeps its place among the given values in a local setting, which a caught error rolls back. And the order of draws was trusted whenever the client's
statement gave at most one row, whatever ran inside it.

**Fix.** Several draws count as not recorded if code that catches errors made them, unless row changes show that each lasted. So do those of an inner query, an aggregate or an
inner write whose rows have no fixed order.

Keeping the place in `currval`, which no rollback undoes, lost: an earlier try of the same statement leaves its value there.

**Cost.** Such statements are undecidable, or mended where row changes are captured.

**Tests.** `replay/caught-duplicate-draws-its-key-again` and `one-row-statement-draws-in-row-order`.
