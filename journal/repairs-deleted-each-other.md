# Repairs of one plan deleted each other

**Found by** an independent model-run test of the store's core.

**How it showed.** Three commands read an old run whose plan had lost its pages. Two exited 3.

**Cause.** Each repair has its own folder, and the first to publish deletes the unfinished builds that sort before it.

**Fix.** A repair that fails takes the plan with the same digest that was published meanwhile, if there is one.

**Cost.** One more listing of the capture's plans for a repair.

**Test.** `replay/two-readers-repair-an-old-plan`.
