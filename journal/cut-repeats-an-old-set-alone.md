# A cut repeats an old SET without its own settings

**Found by** an independent model-run test of cuts on PostgreSQL.

**How it shows.** A session sets a search path and a text search configuration for one tenant, then for another. A stretch after that ends `inconclusive` on an unchanged server: "a session could not be brought across the cut: error 22023".

**Cause.** `SessionChange.History.dropUnneeded` keeps a superseded `SET` for a later one, but not the superseded ones under which it ran itself.

**Test.** `false-alarms/cut-repeats-an-old-set-alone`.
