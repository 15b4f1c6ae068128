# A lone client skipped the locks of an unrecorded transaction

Found by an independent model-run search for false mismatches.

**How it showed.** A worker past the gateways held a job and rolled back. A client's `SKIP LOCKED` passed over that job, and an unchanged server gave a mismatch.

**Cause.** The stop learnt which IDs no gateway had seen only after it had judged the statement. It could then only doubt the whole capture, which listed false mismatches and
made every real one `inconclusive`.

**Fix.** At the first lone `SKIP LOCKED`, the stop finds those IDs, and the earliest that each can have been given out. A statement that may overlap one is in doubt, as it is beside
a second client. The two doubts on the whole capture are gone.

Ordering the capture a second time lost: the first pass has stored parts by then, and they never change.

**Cost.** Up to two more passes over the raw records, in a capture with such a statement. No clean run clears this doubt.

**Tests.** `row-changes/direct-worker-rolls-back`. The scripts `direct-rolls-back`, `direct-only-locks` and `direct-locks-a-skipped-parent`, and `BypassIT`, pinned the wide doubt, and now ask for one undecidable request and no mismatch.
