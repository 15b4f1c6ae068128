# A first replay of a stretch planned twice

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** With no fault, a capture's first `replay --from` warned that part of the plan was lost, and planned again.

**Cause.** A replay starts on a draft of the plan, which has the pages and not yet the graph. Placing a stretch reads the graph, and a part that was not stored yet counted as lost.

**Fix.** The command waits until the plan is stored before it places a stretch.

**Cost.** That wait, which is shorter than the second planning was.

**Test.** `replay/first-stretch-plans-twice`.
