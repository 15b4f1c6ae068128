# A queue's take overtook a commit

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `depot` in six slices gave false regressions in one capture of three. And a take's real mismatch had no path of predecessors.

**Cause.** For speed, [a take passed the commits](queues-on-the-path.md) that deleted rows which they had claimed, since such a row is locked or gone. But a transaction that is open at a cut never runs, so its row was neither.
The tracer also looks for a path from the last commit on what a request read, and that edge was gone.

**Fix.** `QueueStamps` is taken out, and a take follows every commit of its table again. Its code is in 08d7baf1. Dropping only the rule for deleted rows would have fixed the cut, and left no path from an insert beyond a take's last row.

**Cost.** The gain in that entry: it measured `depot`'s critical path at 10.5% of all steps without the rules, and 7.1% with them.

**Tests.** `slices/take-overtakes-a-commit-from-before-the-cut` and `reports/takes-mismatch-has-no-path`. `ObjectsIT` demanded that two edges be absent, and now demands them.
