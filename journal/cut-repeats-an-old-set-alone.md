# A cut repeats an old SET without its own settings

**Found by** an independent model-run test of cuts on PostgreSQL.

**How it shows.** A session sets a search path and a text search configuration for one tenant, then for another. A stretch after that ends `inconclusive` on an unchanged server: "a session could not be brought across the cut: error 22023".

**Cause.** `SessionChange.History.dropUnneeded` keeps a superseded `SET` for a later one, but not the superseded ones under which it ran itself.

**Fix.** A repeated text search configuration may fail if another replaces it before anything may use it. If a `PREPARE` or a computed value lies between them, the run still ends with that error.

Keeping all that a superseded `SET` ran under lost on paper: on a pooled session that chain is the whole history.

Each `DISCARD ALL` also walked the session's whole history, which took 8 s for 16,000 of them. It now looks only at the prepared statements. The sweep of superseded settings gets rarer as the history grows.

**Test.** `slices/cut-repeats-an-old-set-alone`.
