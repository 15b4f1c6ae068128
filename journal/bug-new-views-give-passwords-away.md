# New and replaced views gave passwords away

**Found by** an independent model-run test of passwords and rights.

**How it showed.** A view over a catalog with passwords was made during a capture, and read through another gateway. Its rows were in the capture.
So were those of a replaced view, and of the views, routines and prepared statements that use it.

**Cause.** Only the gateway that a `CREATE` passed knew of it, and only under that one name.

**Fix.** Gateways get from the start which code names which, and add what their clients make or rename. `Exposures` spreads a name's exposure to its users, and tells the other gateways
before the server gets the command. Harmless code tells nobody. An earlier try masked the reads of ordinary new views and tables too.

**Cost.** Code that newly leads to a password or to dynamic SQL waits for a round trip between the gateways, and for up to half a second if one does not answer.

**Left.** Code that is made past the gateways or by dynamic SQL, and a gateway that the news does not reach.
`security/unseen-views-give-passwords-away` shows it for dynamic SQL, and is marked open. No client's text need have such a view's name. Masking every unknown name is the try that failed above,
so a fix has to ask the server what a name stands for before a row is recorded. That has not been tried.

**Test.** `security/new-views-give-passwords-away`.

## By value

Asking the server what a name stands for would cost a probe, and miss a replaced routine. So the start reads the passwords themselves, and gateways drop the rows
of any result that has one (`KnownPasswords`). That needs no news, and costs nothing on a server with no such password. Masking in place was not taken,
since a replay takes generated values from those rows.

A short password would match ordinary data, so it counts only where it stands alone. One that is set during the capture is still found only by names.

**Tests.** `security/unseen-views-give-passwords-away` and `security/unseen-code-gives-passwords-away`.

## Passwords that are set during a capture

Results are searched for the passwords that the start found, so unseen code could still show a later one. Gateways now take those from a client's `CREATE` or `ALTER` of a
mapping, server, wrapper or subscription, and tell each other before the server gets it (`NewPasswords`). A foreign column's options are left out, since `key 'true'` would hide every such result.

We also weighed keeping no rows at all after any dynamic SQL that names those catalogs. It needs no value, but a replay takes generated values from recorded rows, and it misses code made past the gateways.
So a password that no gateway sees stays open: `security/unseen-views-give-computed-passwords-away`.
