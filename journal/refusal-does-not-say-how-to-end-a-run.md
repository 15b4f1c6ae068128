# A refusal did not say how to end the run

**Found by** CI, as a rare failure of `WholeJobIT` on a busy machine.

**It showed** as "wait for it, or stop it first" from `capture delete`, which otherwise names `reprise cancel`.

**Cause.** The command asks the test gateways for a running replay. If none tells of one within a second, the run's reservation refuses the command instead, in other words.

**Fix.** A reservation's refusal names both ways to end a run. `reprise cancel` alone would mislead while the run still plans or restores.

**Test.** `replay/silent-test-gateway-unguards-a-replay` now reads the refusal. `WholeJobIT` is unchanged.
