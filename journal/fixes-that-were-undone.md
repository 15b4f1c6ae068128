# Four fixes that were tried and undone

An independent model-run test of each change found a new bug that it brought, so it was undone, and the case stayed marked as open.
The attempts' code and the scripts that broke them were not kept. The last three have since been fixed in other ways: [drawn keys](trigger-refuses-a-drawn-key.md), [setval](direct-setval-proves-a-false-run.md) and [time words](stored-time-words.md).

| Open case | The attempt |
|---|---|
| `proxy/direct-rule-behind-a-snapshot` | Ask `EXPLAIN` whether a rule returns rows, in place of reading the catalog under the old snapshot. |
| `judging/trigger-refuses-one-drawn-key` | A rule for a trigger that refuses a drawn key. |
| `ordering/direct-setval-beside-a-longer-load` | A rule for draws behind a `setval` past the gateways. |
| `judging/copied-time-word-is-cast` | A rule for the word `now` once it is copied. |
