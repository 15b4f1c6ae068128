# `report.json` held raw control characters

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** A captured U+202E or U+009B reached the file.

**Cause.** Only what commands print was escaped.

**Fix.** Every JSON file of a report is escaped in the same way.

**Tests.** `reports/report-json-keeps-bidirectional-controls`.
