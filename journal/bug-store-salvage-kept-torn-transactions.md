# A salvage on the store trusted the clock

**Found by** an independent model-run test of the core, in two forms.

- After a restart of the store's nodes, a gateway dated its requests early. The salvage ran through an overflow, kept a transaction without its dropped `UPDATE`, and a sound store gave `regressions`.
- A gateway was killed beside an open transaction. The salvage lacked its 50 statements, and `missing` began 10 s after them.

**Cause.** Only times told which requests came before the gap, and nothing checked that a kept transaction was whole. One without its first request, which a gateway holds back, was passed over in silence.

**Fix.** Wholeness no longer depends on time. A transaction that loses a request to an overflow also loses its end. A stream ends at the first block that it lacks. A commit without its first request ends the salvage, and such a transaction is missing from when its session was last idle.

**Left.** An open transaction with a single statement leaves no trace of it. It had no effect.

**Cost.** None.

**Tests.** `store/salvage-runs-through-an-overflow` and `store/salvage-hides-an-open-transaction`.
