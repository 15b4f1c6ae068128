# A second restore copies the first one's template, without the changes that were made to the first.
# A template that was altered, or whose unlogged rows a crash took, is replaced. `clean` drops it.
. "$CASES_LIB"
servers
setup -c 'CREATE UNLOGGED TABLE t AS SELECT 1 AS id' -c "ALTER DATABASE app SET TimeZone = 'Asia/Tokyo'"
capture -c 'TABLE t'
templates() { q "$SERVER" -c "SELECT datname FROM pg_database WHERE datname ~ '^template_reprise_'"; }
# A copy keeps the table's OID.
restore() {
  change -c 'CREATE INDEX by_hand ON t (id)'
  [ "$(q "$TGW" -c "SELECT *, current_setting('TimeZone') FROM t")" = '1|Asia/Tokyo' ] || fail "the restore is not the base"
  before=${oid:-} oid=$(q "$TGW" -c "SELECT 't'::regclass::oid")
}
restore; restore
[ "$oid" = "$before" ] || fail "the base was loaded twice"
q "${SERVER%/*}/$(templates)" -c 'SET default_transaction_read_only = off' -c 'ALTER TABLE t ADD more int' || fail "set-up: no template"
restore
pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$NEW" test "$TP"
restore
[ "$(templates | wc -l)" = 1 ] || fail "the templates are: $(templates)"
r clean >/dev/null 2>&1
[ -z "$(templates)" ] || fail "clean left a template"
