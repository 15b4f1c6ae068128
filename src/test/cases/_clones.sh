# For cases whose test server is a physical clone of production. It is read after CASES_LIB.

# archiving_servers: as `servers`, with row changes and an archive of production's WAL.
archiving_servers() {
  before_start() {
    pg mkdir "$W/archive"
    [ -z "${EPOCH:-}" ] || pg "$OLD/pg_resetwal" -e "$EPOCH" "$W/production" >/dev/null
    printf '%s\n' 'wal_level = logical' 'max_slot_wal_keep_size = 1GB' 'archive_mode = on' 'max_prepared_transactions = 2' \
      "archive_command = 'cp %p $W/archive/%f.part && mv $W/archive/%f.part $W/archive/%f'" "${SETTINGS:-}" >>"$W/production/postgresql.conf"
  }
  servers
}

backup() { pg "$OLD/pg_basebackup" -N -c fast -h 127.0.0.1 -p "$PP" -D "$W/backup" || fail "set-up: no backup"; }
now() { q "$DIRECT" -c 'SELECT pg_current_wal_insert_lsn()'; }
recover_to() { r capture show c --json | jq -r ".recover_to.$1"; }

start_without_copy() {
  [ -n "${GW:-}" ] || cluster
  r capture start c --no-copy >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
}

# unpack: puts the backup in the test server's place.
unpack() {
  pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop
  NEW=$OLD
  rm -rf "$W/test"
  cp -a "$W/backup" "$W/test"
  echo "restore_command = 'cp $W/archive/%f %p'" >>"$W/test/postgresql.conf"
}

# recover time|lsn TARGET [SETTING]...: makes the test server a promoted clone. It archives nothing, unless a setting says so.
recover() {
  q "$DIRECT" -c 'SELECT pg_current_xact_id()' >/dev/null
  await test -f "$W/archive/$(q "$DIRECT" -c 'SELECT pg_walfile_name(pg_switch_wal())')"
  unpack
  printf '%s\n' "recovery_target_$1 = '$2'" 'recovery_target_action = promote' 'recovery_target_timeline = current' 'archive_mode = off' "${@:3}" >>"$W/test/postgresql.conf"
  pg touch "$W/test/recovery.signal"
  start_server "$OLD" test "$TP" || fail "set-up: $(tail -3 "$W/test.log")"
  await is_promoted
}
CLONE=postgresql://postgres@127.0.0.1:$TP/app
is_promoted() { [ "$(q "$CLONE" -c 'SELECT pg_is_in_recovery()')" = f ]; }

# use_ids N: has the clone commit that many transactions of its own, with IDs that production gave to others.
use_ids() { q "$CLONE" -c "DO 'BEGIN FOR i IN 1..$1 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'"; }

adopt() { r adopt c --json "$@" >"$W/adopt.json" 2>"$W/adopt.log" || fail "adopt: $(tail -1 "$W/adopt.log")"; }

# refused PATTERN: adopt exits 3, and says that.
refused() {
  r adopt c >"$W/adopt.log" 2>&1
  [ $? = 3 ] && grep -q "$1" "$W/adopt.log" || fail "expected a refusal with '$1', got: $(tail -1 "$W/adopt.log")"
}

# accounts: tables with a key and without one, and one that is unlogged.
accounts() {
  setup <<SQL
${1:-}
CREATE TABLE account (id int PRIMARY KEY, cents bigint NOT NULL, note text);
CREATE TABLE entry (id bigserial, account int, at timestamptz DEFAULT now());
CREATE TABLE queue (id serial PRIMARY KEY);
CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, value text);
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
INSERT INTO account SELECT id, 1000, md5(id::text) FROM generate_series(1, 2000) AS id;
INSERT INTO queue SELECT FROM generate_series(1, 20000);
INSERT INTO cache (value) VALUES ('a'), ('b');
SQL
}

# busy: two writers bypass the gateways until `calm`. Some of their commits only delete, and some have a subtransaction.
busy() {
  cat >"$W/busy.sql" <<'SQL'
\set id random(1, 50)
BEGIN;
SAVEPOINT s;
UPDATE account SET cents = cents + 1 WHERE id = :id;
INSERT INTO entry (account) VALUES (:id);
COMMIT;
INSERT INTO entry (account) VALUES (0);
DELETE FROM queue WHERE id = (SELECT min(id) FROM queue);
SQL
  "$OLD/pgbench" -n -c 2 -R 120 -T 400 -f "$W/busy.sql" "$DIRECT" >/dev/null 2>&1 &
  writers=$!
  await has_entries
}
has_entries() { [ -n "$(q "$DIRECT" -c 'SELECT 1 FROM entry LIMIT 1')" ]; }
calm() { kill "$writers"; wait "$writers" 2>/dev/null; }

# work: a client's session, whose reads show any row that a clone has wrong.
work() {
  q "$GW" -v ON_ERROR_STOP=1 >/dev/null <<'SQL' || fail "set-up: the client failed"
SELECT sum(cents) FROM account;
SELECT count(*), sum(id) FROM entry;
SELECT count(*) FROM queue;
SELECT * FROM cache ORDER BY id;
INSERT INTO entry (account) VALUES (100) RETURNING id;
UPDATE account SET note = note || fee() WHERE id = 100;
SQL
}
