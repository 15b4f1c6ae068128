# A wrong column past 2 KiB was excused

Found by an independent model-run test of changes that a replay hides.

**How it showed.** In `SELECT id, fee(id), clock_timestamp()`, a wrong fee in row 490 was only undecidable. In row 2 it was a mismatch.

**Cause.** The columns in no doubt were compared with production's sample, which ends at 2 KiB. The digest of the rest mixes all columns, and a gateway does not know which will be in doubt.

**Fix.** Once a query's rows outgrow the sample, the gateway also digests each column by itself. Two more digests tie a column to the first and to the one before it, so that values which change rows show too.
A replay compares those in which no doubted column has a part. Values that only change rows, past the sample, still pass if both those neighbours are in doubt. A digest for every pair would grow with the square of the width.

**Cost.** A recording gateway hashes a result over 2 KiB a second time, and stores 12 bytes for each of its columns. Smaller results cost nothing.

**Tests.** `judging/wrong-column-past-two-kibibytes`, and the script `doubt-in-a-large-result`.
