# The guide's test of pg_upgrade from 15 to 18, with every setting and file for logins kept. The capture has one mended write, which is accepted.
# The run is `inconclusive` for a change to the table that nobody made. On a dump restored on 18, the same capture is `consistent`.
# Right: `consistent`. Promise: T10.
# Cause: AsRestored sets definitions as 15 printed them against those of 18, where an owner's rights include MAINTAIN and views print differently.
. "$CASES_LIB"
before_start() { echo "krb_server_keyfile = ''" >>"$W/test/postgresql.conf"; }
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (1)'
capture -c 'UPDATE t SET at = coalesce(clock_timestamp()) WHERE id = 1'
expect inconclusive; cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted.txt"
restore() { r restore c >"$W/restore.log" 2>&1 || fail "set-up: restore"; }
trigger restore
pg "$P15/pg_ctl" -s -D "$W/test" stop
mv "$W/test" "$W/old"; NEW=$P18
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/test" --no-data-checksums >/dev/null
pg "$P18/pg_upgrade" -b "$P15" -B "$P18" -d old -D test -p $((PORT + 92)) -P $((PORT + 93)) --link --no-sync >"$W/upgrade.log" 2>&1 || fail "set-up: $(tail -5 "$W/upgrade.log")"
cp "$W"/old/{postgresql,pg_hba,pg_ident}.conf "$W/test"
start_server "$P18" test "$TP"
[ -z "${CONTROL:-}" ] || restore
restored=--no-restore; expect 'consistent|inconclusive' --accept "$W/accepted.txt"
[ "$got" = consistent ] || fail "$got: $(jq -r .reason "$W/run.json")"
