# A store's window ended later than its recording

**Found by** independent model-run tests of trimmed captures and of the operator's tools.

**How it showed.** A `capture stop` was killed, or a `capture abort` found no recorders. Either closed the store's window. A later stop then called the capture complete up to its own time, without the requests since.

**Cause.** The end came from the clock of whichever command got through, and nothing recorded when or why the window had closed.

**Fix.** A stop reads its clock, checks that the window is open, writes that time to the recorders, and only then closes the window. The latest such time is the end, so it is never later than the recording's.
A window that closed with no such time was not closed by a stop, and is a gap, which `status` shows too. A time in the store's log would have come from another machine's clock than `started`.

**Cost.** One more call to the store and one empty blob for a stop. A capture's records are at version 3. A capture whose stop was killed under an earlier release, before it had saved its closing, gets a gap.

**Tests.** `capture/failed-stop-overstates-the-window`, `capture/aborted-capture-becomes-complete`.
