# `--trust owners` hid a bypassing write

**Found by** an independent model-run test of the fix that added that option.

**How it showed.** With an unreadable WAL, a bypassing update left a complete capture with an untrue doubt, in place of a gap.

**Cause.** Only the stop's last snapshot knew what the start had trusted. Its later search for bypassing rows was refused, which counted as being overtaken.

**Fix.** Every reader of a stop takes the start's choice.

**Test.** `capture/trusted-owners-hide-a-bypassing-write`.
