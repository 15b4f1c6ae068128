# An earlier release's capture gave that release's false regressions

**Found by** a model-made review of the known limits.

**How it showed.** A stop fixes a capture's order and doubts, and deletes the raw streams. So a mistake that a later release has fixed still gave `regressions` on such a capture.

**Fix.** The rule for formats 1 to 3 now holds for all before 12: a difference is a regression only once a run of that capture has been clean. A flaw that made no difference there is unlikely to be why a later run differs.

**Cost.** A real regression on such a capture is `inconclusive`, with its mismatches listed, until one replay without the change. A capture that a flaw does strike never gives `regressions`.

**Left.** A flaw may pass the clean run and show in a later one, as a missing edge can, or a missing doubt once rows lie in another order. Only the raw streams could mend that.

**Tests.** `StoredPostgresCaptureIT`, for formats 3, 4 and 11. `judging/earlier-capture-lacks-a-doubt` is expected to fail.
