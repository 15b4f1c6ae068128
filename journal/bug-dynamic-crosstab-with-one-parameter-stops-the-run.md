# A dynamic crosstab with a parameter and a constant stopped the run

**Found by** an independent model-run test of recent fixes.

**How it showed.** The run ended with "has dynamic SQL that computes further SQL".

**Cause.** `reprise.checked` wrapped parameters only if all arguments were such.

**Fix.** It wraps each of the two by itself. The test for unchecked arguments is as before.

**Left.** An argument that is an expression still ends the run.

**Tests.** `security/dynamic-crosstab-with-one-parameter-stops-the-run`.
