# A loss miscounted notifications

**Found by** an independent model-run test of resuming. Repeated notifications made up for missing ones. After `--resume`, those before the cut were called lost.

**Cause.** A listener cannot tell which request sent a notification, so what it has heard cannot be split at a cut.

**Fix.** A whole replay of a capture with notifications goes on from its start, and only the last attempt counts.

**Cost.** Such a run repeats all its requests after a loss.

**Tests.** `slices/loss-counts-notifications-twice`, `slices/resume-says-notifications-were-lost`.
