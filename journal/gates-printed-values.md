# A build's gates printed values, and a page ignored the threshold

**Cause.** Only `replay` asked whether its output was a terminal. And a comparison's page judged with a threshold of 0, whatever the command had been given.

**Fix.** Every command whose exit code is a verdict prints values only to a terminal: `replay`, `compare` and `report --accept`. The last two build their result a second time without values, so nothing depends on a list of fields to blank.
`JudgedComparison` holds the threshold, and gives the exit code, the text, the JSON and the page their one verdict.

**Cost.** In a pipe, `report --accept` traces its mismatches twice. A program that took parameters from `compare --json` must read the JSON file beside the page.

**Tests.** `security/compare-prints-customer-data`, `reports/page-ignores-the-threshold`, `reports/compare-says-why` and `reports/report-with-accept-exits-0-on-regressions`.
