# Sixty sessions' writes are mended at once, and wait for each other to extend Reprise's own tables.
# Right: a try's brief lock timeout does not cover those waits, so every write is compared.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "CREATE TABLE van (id int PRIMARY KEY, seen timestamptz, notes text);
  INSERT INTO van SELECT i, NULL, repeat('n', 1500) FROM generate_series(0, 59) AS i"
cluster
start
echo 'UPDATE van SET seen = coalesce(statement_timestamp()) WHERE id = :client_id;' >"$W/load.sql"
clients=1
crowd() { clients=60; }
trigger crowd
"$P15/pgbench" -n -c $clients -t $((1200 / clients)) -f "$W/load.sql" "$GW" >/dev/null 2>&1
stop
r replay c --speed max --allow-undecidable 100 --json >"$W/run.json" 2>/dev/null || fail "$(jq -r '.verdict + ": " + .reason' "$W/run.json")"
