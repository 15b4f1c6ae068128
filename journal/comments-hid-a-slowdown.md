# Comments on each request hid a slowdown

Found by an independent model-run test of the operator's tools.

**How it showed.** An application of three statements put a trace ID in a comment on each request. `compare` did not name a statement that had become 13 times slower, and named unchanged ones.

**Cause.** Timings were kept by text. Each request was a statement that ran once, and all after the first 4,000 were pooled. Counters in the names of savepoints and cursors did the same.

**Fix.** Timings are kept, added up and paired by `StatementName`. Runs still store a text for each, so earlier runs are pooled by name as they are compared.

Stripping only the comments lost: it leaves the counters, and would be a second notion of one statement.

**Cost.** An agent and the coordinator each read the tokens of every new text. Statements that differ only in a list's length are timed as one.

**Test.** `reports/trace-comments-hide-a-slowdown`.
