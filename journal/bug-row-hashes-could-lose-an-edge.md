# Two rows with one hash could lose an edge

**Found by** a model's arithmetic: about one in 2,000 captures of 100 million changed rows. It was never seen.

**Cause.** `OldValues` knew a row by 63 bits, so of two that collided one got the other's old values.

**Fix.** It uses 127 bits. A collision in `LookupIndex` only merges two keys' values, which adds edges.

**Cost.** The stop's maps take 24 bytes a slot in place of 16.

**Test.** `SpillingMapTest` has keys whose first halves collide. No test stages a collision in a whole capture.
