# `report --accept` exited 0 on regressions

**Found by** an independent model-run test of the commands.

**How it showed.** A pipeline that gated on `report RUN --accept FILE` passed a run with regressions.

**Cause.** `report` always exited 0, also where it judged.

**Fix.** With `--accept` it exits with the verdict's code.

**Tests.** `judging/report-with-accept-exits-0-on-regressions` and `UndecidableReportIT`.
