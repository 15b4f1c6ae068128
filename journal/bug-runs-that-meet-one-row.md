# Code that met one row twice was taken as exact

**Found by** an independent model-run test of false regressions.

**How it showed.** A guarded decrement, a trigger's `ON CONFLICT DO NOTHING` and `set_config` over several rows gave `regressions` where the replay's rows lay in another order.

**Cause.** The analysis looked for known ways to depend on the order: an update's `SET` list, and reads of what is written. Any other write passed.

**Fix.** The rule is turned round. `RepeatedWrites` describes each write in a routine, and `Commutativity` must prove that the runs commute. The triggers that fire together are judged together.
A plain doubt on all such code was rejected, since counters, totals and copies by key are ordinary and deterministic. So each of those has a proof, and a copy by key is now exact where it was in doubt.

**Wrong guess.** At first any computed `set_config` counted. That doubted each query whose filter calls a function that caches its user in a setting. It now counts only if the call's arguments vary.

**Cost.** Code that is deterministic for a reason with no proof is now in doubt for several rows. Examples are a count that deletes its row at zero, a sum under a `CHECK`, and a function whose argument happens to be unique.

**Tests.** `DoubtRulesIT`, `judging/guarded-decrement-depends-on-row-order`, and the scripts `rows-meet-one-row` and `rows-commute`.
