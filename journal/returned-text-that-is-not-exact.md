# Returned text that is not exact

**Problem.** A replay gives an insert the defaults that `RETURNING` showed. Under `extra_float_digits = 0` those are rounded, and outside the ISO style a zone's
abbreviation may be read as another zone. Only a plain `timestamptz` was checked, by its text.

**Choice.** The probe of a write that returns rows also reads both settings. Under either, text is trusted only for types that are known to hold no float, or no zone.
The server's reports of settings could not serve: it reports no `extra_float_digits`, and `DateStyle` only at a Sync. Other statements' probes are as they were.

**Test.** `proxy/returned-default-is-not-exact`.
