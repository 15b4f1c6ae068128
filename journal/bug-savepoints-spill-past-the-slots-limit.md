# Savepoints spilled past the slot's limit

**Found by** an independent model-run test of capturing. Under a limit of 64 MB, the slot had 200 MB in 50,000 files, and its guard counted 8 MB.

**Cause.** The guard went by `spill_bytes`. Each subtransaction gets a file, and so a block.

**Fix.** It adds 4 KiB for each of `spill_txns`, which counts subtransactions too.

**Cost.** Such a load now loses the row changes at the limit.

**Tests.** `row-changes/savepoints-spill-past-the-slots-limit`.
