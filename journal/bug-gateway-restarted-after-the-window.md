# A gateway that was started after the window made a gap

**Found by** an independent model-run test of the operator's tools. A drained gateway was started again, and served, once a stop had taken its last snapshot. The whole capture was refused.

**Cause.** A life does not join a capture whose window has ended, but still left word that it served unrecorded.

**Fix.** It leaves none if it learns of the window's agreed end before it has let any request go on.

**Also** from that test: a full disk failed the note that a joining gateway is known, and it died at its first request. That is now logged, and the next life waits for the recorders.

**Cost.** One more read from the recorders, ahead of the first request of a life that does not join.

**Tests.** `capture/gateway-restarted-after-the-window-makes-a-gap`, `full-disk-kills-a-joining-gateway`.
