# A restored store reopens the window of a stopped capture

**Found by** an independent model-run test of the operator's tools.

**How it shows.** Production's store is backed up while a capture records, and put back after it has stopped. `status` shows no recording, but `capture start` says "another capture is recording", even after another `capture stop`. `capture abort` of the old name ends that, and keeps the capture.

**Cause.** `endForgottenWindow` in `StoreSource` ends a window only if its folder is gone, and not if its capture has a verdict.

**Test.** `operator/restored-store-records-a-stopped-capture`.
