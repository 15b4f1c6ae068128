# Every replay was refused just after its own restore

**Found by** independent model-run tests of restores.

**How it showed.** "Restore it first", for ever, with a stored generated column whose function or server had changed, XML with a leading blank line, or a login trigger that logs.

**Cause.** The base had no generated values, so the server under test computed them. Printing XML drops a line break each time. Reprise's own logins fired the trigger.

**Fix.** The base has stored generated values, and XML as text. No command takes a generated value, so a superuser's restore clears `attgenerated` for the load. Any other leaves those columns out of the `COPY`.
A restore disables login triggers that may write, whose rows come as bypassing writes. An audit of schema changes that is enabled `ALWAYS` would log Reprise's own, so it is enabled plainly.

For all else, `RestoredRows` digests the tables straight after the load. One that has all its rows and prints otherwise is named and doubted, and its expected digests move by that difference. A later edit is still refused.

**Cost.** A restore that copies no template reads every table once more. The base grows by the generated columns.

**Tests.** In `restore/`: `older-generated-values-refuse-every-replay`, `stored-generated-column-refuses-every-replay`, `xml-with-a-blank-line-refuses-every-replay`, `login-audit-refuses-every-replay`.
The scripts `restored-beyond-a-dump`, `restored-audit-of-schema-changes`, `restored-otherwise-unlisted` and `no-superuser-restore-beyond-a-dump`.
