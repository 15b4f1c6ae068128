# A capture that was packed without a locale opened with another passphrase

**Found by** an independent model-run test of rights and secrets.

**How it showed.** Any Cyrillic passphrase of the same length opened the file.

**Cause.** Under the C locale, Java reads each byte beyond ASCII as U+FFFD.

**Fix.** `pack` refuses such a passphrase, and names the locale to set. `unpack` still tries it, so that earlier files open.

**Tests.** `security/passphrase-under-the-c-locale-opens-with-another`.
