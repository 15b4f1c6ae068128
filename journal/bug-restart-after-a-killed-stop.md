# A restart after a killed stop lost the row changes

**Found by** an independent model-run test of stops. A stop was killed once it had ended the window, and production restarted. The next stop did without all row changes, so a bypassing write was a gap.

**Cause.** Only the slot's reader could seal the changes, and the restart had dropped the slot. The recorders already had every commit of the window.

**Fix.** The last snapshot saves where the WAL ended. If no gateway can seal the changes, and a stored bookmark lies behind that LSN, the stop seals them there. That covers any loss after the window, such as a slot past its limit.
It does not apply if the server restarted within the window, since an LSN may then be of another history.

**Cost.** One more field in `postgres/end`.

**Left.** A restart within about a second of the last snapshot comes ahead of that bookmark.

**Test.** `row-changes/restart-after-a-killed-stop`.
