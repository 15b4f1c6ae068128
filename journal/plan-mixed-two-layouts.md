# A plan could mix two layouts

Suspected in a model-run review of the plan's repair, and then reproduced. A repair of an earlier release's plan was killed while it wrote lanes. `plan` carried that build on, and published a plan
with another digest than the next `plan` gave. No repair could have made it again. A chunk that was laid out again in the other layout would not have had the pages that the index counts.

**Cause.** A build's folder named its options, but not how its pages end. The same held for a build that an earlier release had left unfinished.

**Fix.** The folder names the layout, and only a build with the same one is carried on. No stored bytes change.

A repair had two more weaknesses. It read the layout from an index that another command may just have deleted. And it gave up if another command deleted its build without publishing a new twin: a `plan`
with other options does that. Now it tries today's layout and then the earlier one, keeps only a plan with the right digest, and starts again up to four times when it is refused.

**Cost.** An earlier release's plan with long statements is built twice in a repair. A build that an earlier release left unfinished starts again.

**Tests.** `replay/plan-carries-on-an-earlier-layout` and `RepairTest`.
