# A default with a stand-in compared citext as text

**Found by** an independent model-run test of stand-ins.

**How it showed.** `DEFAULT CASE current_user::citext WHEN 'POSTGRES' THEN now() END` gave null in a replay, and an unchanged server had `regressions`. With hstore the replay failed.

**Cause.** [The fix for hidden operators](bug-restore-takes-another-operator.md) had left out columns' defaults, and whatever is made again around an identity's sequence.

**Fix.** Both now go through `NameResolution`. The second can run in a client's session, so it sets the path only locally.

**Test.** `stand-ins-keep-hidden-operators.sql`.
