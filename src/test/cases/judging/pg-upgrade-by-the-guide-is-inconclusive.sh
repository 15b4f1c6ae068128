# "Testing an upgrade with pg_upgrade" in docs/guides/postgres.md, word for word, from 15 to 18, with the old settings and pg_hba.conf.
# The run is `inconclusive`, and no --accept helps: "it cannot judge these changes: the file of ident_file, the setting krb_server_keyfile".
# Right: `consistent`, since nobody changed how clients log in. Promise: T10, `--no-restore` works after pg_upgrade.
# Cause: replay/Authentication compares with the restore's hashes of pg_ident.conf, whose stock comments differ between versions, and of every
# ssl and krb_ setting, built-in defaults included, though neither TLS, Kerberos nor a user map is in use.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, at timestamptz DEFAULT now(), v int CHECK (v > 0))' -c "CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 10'" -c 'CREATE VIEW w AS SELECT id, price(v) FROM t'
capture -c 'INSERT INTO t (v) VALUES (1) RETURNING *' -c 'SELECT * FROM w'
r restore c >"$W/restore.log" 2>&1 || fail "set-up: restore"
upgrade() {
  pg "$P15/pg_ctl" -s -D "$W/test" stop
  mv "$W/test" "$W/old"; NEW=$P18
  pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/test" --no-data-checksums >/dev/null
  pg "$P18/pg_upgrade" -b "$P15" -B "$P18" -d old -D test -p $((PORT + 92)) -P $((PORT + 93)) --link --no-sync >"$W/upgrade.log" 2>&1 || fail "set-up: $(tail -5 "$W/upgrade.log")"
  cp "$W/old/postgresql.conf" "$W/old/pg_hba.conf" "$W/test"
  start_server "$P18" test "$TP"
  "$P18/vacuumdb" -q -h 127.0.0.1 -p "$TP" -U postgres --all --analyze-in-stages --missing-stats-only
}
trigger upgrade
restored=--no-restore; expect 'consistent|inconclusive'
[ "$got" = consistent ] || fail "$got: $(jq -r .reason "$W/run.json")"
