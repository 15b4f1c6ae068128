# A trigger that kept the first spelling of a tag was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** `INSERT INTO tag VALUES (NEW.tag) ON CONFLICT DO NOTHING` on a `citext` key stored `Red` in production and `red` in the replay.

**Cause.** A key was taken to decide its own look, and that of any variable that it equals, whatever its type.

**Fix.** It does so only if equal values of both look the same, and if the column keeps apart all values that the trigger's row does. A `date` that is given a time, or a `numeric` with fewer digits, does not.

**Tests.** The script `keys-with-several-looks`, and `DoubtRulesIT`.
