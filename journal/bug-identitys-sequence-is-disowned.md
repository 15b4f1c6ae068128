# A replay lets an identity's sequence be disowned

**Found by** an independent model-run test of stand-ins. It is open, and no fix was tried.

**Cause.** A replay turns an identity into a default on a plain owned sequence. So `ALTER SEQUENCE … OWNED BY` succeeds, though it failed on production.

**A way to fix it.** `ALTER SEQUENCE` would have to be shown production's definitions, as `ALTER TABLE` is.

**Test.** `replay/identitys-sequence-is-disowned`, expected to fail.
