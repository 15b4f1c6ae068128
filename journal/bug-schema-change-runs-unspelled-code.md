# A schema change ran code that its text does not show

**Found by** an independent model-run test of the core.

**How it showed.** An unchanged server gave `regressions` after a partition with the bound `now()`, a new column of a domain with a default, and a `VALIDATE CONSTRAINT` of a check on the clock.

**Cause.** Only the expressions in an `ALTER` or an index were analysed. These three got the replay's own clock or random values, with no doubt.

**Fix.** A partition's bounds are analysed, and so is the default that the catalog shows for a new column of the database's own type with none of its own. A first fix did so for any type, and an independent model-run test found that it doubted a repeated `ADD COLUMN IF NOT EXISTS`. An `ALTER TABLE` gets production's clock if any check of its table reads it.

**Left.** A column that is added and dropped again within the capture is in neither catalog.

**Cost.** None that was measured.

**Tests.** `replay/partition-bound-from-the-clock`, `added-column-takes-a-domains-default.sql` and `validated-check-reads-the-clock.sql`. A first form of the last passed on the old code, since an earlier statement of its transaction had set the clock.
