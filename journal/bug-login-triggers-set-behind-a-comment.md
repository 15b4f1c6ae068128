# A comment hid a disabled login trigger's `SET`

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A restore disables a login trigger that writes. It did not say that this one also sets a setting, so the replay gave `regressions`.

**Cause.** The search allowed only blanks ahead of `SET`.

**Fix.** It allows comments, and also finds a body's first statement, `RESET` and advisory locks.

**Test.** `restore/muted-login-trigger-loses-its-set`.
