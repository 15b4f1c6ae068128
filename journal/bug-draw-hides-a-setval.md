# A later draw hid a changed `setval`

**Found by** a model's reading of the code.

**How it showed.** It was found by reading. A changed routine sets a sequence elsewhere, and the next draw gets production's value.

**Cause.** Only the sequence's last position was compared, and handing out a value moves the sequence there.

**Fix.** Changed code that leads up to a `setval` is named like code that locks or draws.

**Tests.** `draw-hides-a-changed-setval.sql`.
