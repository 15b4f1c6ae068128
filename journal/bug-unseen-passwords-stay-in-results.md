# A password that no gateway knew stayed in results

**Found by** a model-run review of an earlier fix.

**How it showed.** Dynamic SQL set a mapping's password and made a view of it. A client's read of that view was in the capture.

**Cause.** Gateways knew neither the view's name nor the password's value.

**Fix.** The stop reads the server's passwords again, and the ordering pass drops the rows of each result that has one. The raw streams are deleted after it.

**Left.** A password that is gone again by the stop (`security/unseen-views-give-passing-passwords-away`), and the raw streams of a capture with a gap.

**Cost.** One more visit to production. On a server with such passwords, a stop searches each result.

**Tests.** `security/unseen-views-give-computed-passwords-away`.
