# A restored store reopens the window of a stopped capture

**Found by** an independent model-run test of the operator's tools.

**How it shows.** Production's store is backed up while a capture records, and put back after it has stopped. `status` shows no recording, but `capture start` says "another capture is recording", even after another `capture stop`. `capture abort` of the old name ends that, and keeps the capture.

**Cause.** `endForgottenWindow` in `StoreSource` ends a window only if its folder is gone, and not if its capture has a verdict.

**Fix.** A start ends any window whose capture the recorders do not know to be recording.

**Left.** Until that start, or an abort, the window stays open. A repeated `capture stop` does not end it, so that it still works without production.

**Test.** `capture/restored-store-records-a-stopped-capture`.
