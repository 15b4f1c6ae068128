# A view and the rights on tables print otherwise after pg_upgrade, and a key behind a mended write is dropped as well. Right: the verdict names the key's table, and no other. Promises T10, V18.
. "$CASES_LIB"
before_start() { echo "krb_server_keyfile = ''" >>"$W/test/postgresql.conf"; }
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE kept (id serial PRIMARY KEY, at timestamptz); CREATE VIEW shown AS SELECT id, at FROM kept; INSERT INTO kept DEFAULT VALUES' \
  -c 'CREATE TABLE loosened (id int PRIMARY KEY, at timestamptz CONSTRAINT once UNIQUE); INSERT INTO loosened VALUES (1)'
capture -c 'UPDATE shown SET at = coalesce(clock_timestamp()) WHERE id = 1' -c 'UPDATE loosened SET at = coalesce(clock_timestamp()) WHERE id = 1'
expect inconclusive; cp "$(jq -r .undecidable_list "$W/run.json")" "$W/accepted.txt"
change -c 'ALTER TABLE loosened DROP CONSTRAINT once'
pg "$P15/pg_ctl" -s -D "$W/test" stop
mv "$W/test" "$W/old"; NEW=$P18
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/test" --no-data-checksums >/dev/null
pg "$P18/pg_upgrade" -b "$P15" -B "$P18" -d old -D test -p $((PORT + 92)) -P $((PORT + 93)) --link --no-sync >"$W/upgrade.log" 2>&1 || fail "set-up: $(tail -5 "$W/upgrade.log")"
cp "$W"/old/{postgresql,pg_hba,pg_ident}.conf "$W/test"
start_server "$P18" test "$TP"
expect inconclusive --accept "$W/accepted.txt"
jq -e '.reason | test("change.*loosened") and (test("change[^.;]*(kept|shown)") | not)' "$W/run.json" >/dev/null || fail "$(jq -r .reason "$W/run.json")"
