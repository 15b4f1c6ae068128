# An unlogged table from after the window put every table in doubt

**Found by** an independent model-run test of the core.

**How it showed.** `CREATE UNLOGGED TABLE` during a long stop, beside any bypassing write in the window, gave the doubt `possible_bypass`.

**Cause.** The check listed the unlogged tables that production had by then, and took one that neither end had for one that the order had not followed.

**Fix.** Only the tables of the window's ends count, and those that its WAL shows being made. The present ones are still searched for rows.

That was not enough, as a full run showed: the WAL is read a little past the window. A table that it shows being made now counts only if a commit within the window changed the catalog.

**Left.** Beside a migration in the window, one that is made in the stop's first seconds still gives the doubt.

**Test.** `capture/unlogged-table-after-the-window-is-a-doubt`. It pauses the stop once the gateways seal. On a machine so busy that the stop ends first, it passes without its trigger.
