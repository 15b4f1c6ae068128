# The loss of a minor notice was `consistent`

**Found by** an independent model-run test of the changes that a replay hides.

**How it showed.** A function made the server send a notice about stop words. A change ended that, and the run was `consistent`.

**Cause.** A capture kept nothing of such notices, since plan caches decide how many there are.

**Fix.** It keeps one mark for a request that got any from within code. If that request uses changed code, the run is `inconclusive`, as it already was for a new notice. No count is compared, so an unchanged routine is never doubted.

**Left.** A version that drops or adds such a notice. Versions differ in them freely, and caches make an absence prove nothing.

**Test.** `judging/lost-minor-notice`.
