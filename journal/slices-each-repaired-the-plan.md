# Each slice built a lost plan again

**Found by** [a run on many machines](postgres-across-machines.md), after a recorder's power loss.

**How it showed.** Fifteen tries each built the plan, which took 12 GB on each recorder and filled one's disk.

**Cause.** Each test database's coordinator has its own loop, and had its own `PlanRepair`.

**Fix.** They share one, which builds on the command's loop. The three seconds in which agents' old complaints are ignored have moved into it,
since one slice's first complaint can come just after another's build has ended.

To agree through the recorders would cover separate commands too. That needs a lease on a build, and was not built. [Such commands](repairs-deleted-each-other.md) still build one each.

**Test.** `FleetTest#aPlanThatEverySliceMissesIsBuiltOnce`, on three simulated test stores. Without the fix, three of its four seeds build more than once.
