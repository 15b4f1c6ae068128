# Right: a capture that starts can be replayed after a restore; docs/postgres-restore.md provides for login triggers.
# Takes: plain use: version 17 or later, and a login trigger that logs logins.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE logins (who text);
CREATE TABLE parcel (id int PRIMARY KEY);
CREATE FUNCTION log_login() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.logins VALUES (session_user); END';
SQL
trigger setup -c 'CREATE EVENT TRIGGER log_login ON login EXECUTE FUNCTION log_login()'
cluster
r capture start c >"$W/start.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/start.log")" ;; esac
q "$GW" -c 'INSERT INTO parcel VALUES (1)' -c 'TABLE parcel' >/dev/null
stop
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent" or .verdict == "inconclusive"' "$W/run.json" >/dev/null || fail "$(jq -r '"\(.verdict): \(.reason // .error)"' "$W/run.json" | cut -c1-180)"
