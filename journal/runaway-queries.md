# A query that runs away

**The problem.** The worst regression of a plan ended the run, with only a request's number. Nothing behind it was judged, and `compare` showed no slower statement.

**The choice.** The stop marks each query that changes nothing and is all of its transaction. A replay cancels such a one where it would have ended the run, counts it as undecidable, and keeps its time and its plan.

| Option | Why not |
|---|---|
| Cancel any read | A function may set something for its session, whose lack would be a false mismatch later. |
| A savepoint around every statement in a block | Every request would pay for it. |
| A verdict of `regressions` | A busy test server has the same effect. |
| Skip the statement after a few cancels | Its times would be made up. The eleventh ends the run. |

**Left.** A write, or a query beside others in its transaction, still ends the run. The reason now names its statement.
