# `compare` showed a generic plan without its partitions

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A partitioned table lost its index, and `compare` said of the slower statement that its plan was the same.

**Cause.** A generic plan is explained with nulls for its parameters. The executor then prunes every partition, so both runs stored a bare `Append`.

**Fix.** If any were pruned, the plan is made again with pruning off. It may then show partitions that a constant would have ruled out.

**Test.** `reports/compare-hides-a-generic-plans-partitions`.
