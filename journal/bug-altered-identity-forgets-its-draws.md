# A replayed ALTER of an identity made sessions forget their draws

**Found by** an independent model-run test of stand-ins.

**How it showed.** A client inserted a row, another widened the key's column, and the first one's `lastval()` failed in the replay.

**Cause.** The column is an identity again while a command alters it, and that replaced its sequence twice.

**Fix.** With a superuser, the sequence stays and only the catalog is changed, as it already was for a sequence that cannot be dropped.

**Left.** Nobody else may do that, and an older snapshot could fail on it.

**Tests.** `replay/altered-identity-forgets-its-draws`. The same `-without-a-superuser` is expected to fail.
