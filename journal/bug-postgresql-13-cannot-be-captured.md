# No capture could start on PostgreSQL 13

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Every `capture start` exited 4 with "function array_remove(oid[], integer) does not exist".

**Cause.** A new query of the catalog passed `0` for an `oid`. Before 14, that function needs exactly equal types. CI had no server of 13, 16 or 17.

**Fix.** The constant has its type. CI now installs every supported major version, runs the whole job on each, and checks each one's catalogs and built-in functions against Reprise's lists.

**Tests.** `capture/postgresql-13-is-recorded` and its three neighbours, `BuiltinsIT`, `FingerprintIT`.
