# A salvage ran through a crash

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Production crashed, and was restarted once more before the stop. The salvage covered the crash, and an emptied unlogged table gave `regressions`.

**Cause.** The loss was dated by the server's last start. The streams show an earlier outage only if a gateway had two sessions then.

**Fix.** A recovery resets the server's statistics, and that time outlasts clean restarts. The salvage ends before it. If production was restarted, an earlier reset of the archiver's statistics by hand ends it too, which its `missing` says.

[A later fix](bug-salvage-spans-the-first-of-two-crashes.md) covers two crashes.

**Test.** `capture/salvage-spans-the-first-of-two-restarts`.
