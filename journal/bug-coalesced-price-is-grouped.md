# `GROUP BY coalesce(discount, 0)` was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** On a `numeric(10, 2)` with both 0.00 and NULL, production's group was `0` and an unchanged server's `0.00`.

**Cause.** A choice merged the traits of its operands. A column with a scale and a bare 0 each have one look, but together they have two.

**Fix.** Each value has a `Scale`: the least and the most digits that it may have, and whether rows may differ in them. The catalog has columns' scales. A client's literals are parameters, so a scale is a function of the arguments, and only an execution that mixes them is in doubt. Routines' results have scales too.

**Not built.** Treating every choice with a `numeric` in it as loose needs no catalog change. It would doubt `coalesce(discount, 0.00)`, which is the user's way out, and miss `coalesce(quantity, 0.0)`.

**Tests.** The script `mixed-scales`, and `DoubtRulesIT`.
