# Outputs without values showed strings that looked like names

**Found by** an independent model-run test of rights and secrets.

**How it showed.** `junit.xml` had the strings behind a `\'` under `standard_conforming_strings = off`. `report --no-values` had the value of `SET app.user = "name"`.

**Cause.** Reports kept every word and quoted name, as read under the default setting.

**Fix.** `BareSql` drops all from the first string whose end is not sure, the values of `SET`, and quoted channels. Most such text is valid under only one setting, so `ESCAPE '\'` loses nothing.

**Tests.** `security/escaped-quote-puts-values-in-junit`, `set-keeps-its-value-in-a-report-without-values`, `BareSqlTest`.
