# A time that was read under another zone

Found by an independent model-run test of recording.

**How it showed.** A pooled session took each user's time zone, and ran a routine or a prepared statement with `sent >= '2024-01-01'`. An unchanged server gave `regressions`.

**Cause.** The server reads such a constant once, and keeps its value until it plans again. A replay reads it under the zone of its own first run.

**Fix.** A gateway notes whether a session has set its zone after any query, and the stop follows that through the window. From then on, cached code with a time that has no zone is in doubt.
A session that sets its zone once, as it connects, keeps its verdict. No cut falls between such code's first run and one in doubt.

Repeating the first run's zone lost on paper: an `ANALYZE` makes the server plan again, at a moment that no capture shows.

**Cost.** Outside a capture, a gateway searches each text for one more word.

**Tests.** `replay/pooled-session-keeps-a-time-of-another-zone`, `one-time-zone-keeps-its-verdict` and `slices/slice-reads-a-time-in-another-zone`.
