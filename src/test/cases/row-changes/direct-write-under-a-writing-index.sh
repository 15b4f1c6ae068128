# A job inserts past the gateways, into a table whose index's function writes. Applying that row would run the function again.
# Right: the capture has a gap that names the table. With CONTROL=1 the function only computes, and the row is applied.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=256MB'
setup <<SQL
CREATE TABLE parcel (id int PRIMARY KEY, code text); CREATE TABLE seen (code text);
CREATE FUNCTION note(code text) RETURNS text LANGUAGE plpgsql AS 'BEGIN $(trigger echo 'INSERT INTO public.seen VALUES (code);') RETURN lower(code); END';
CREATE FUNCTION folded(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.note(code); END';
CREATE INDEX ON parcel (folded(code));
SQL
cluster
start
setup -c "INSERT INTO parcel VALUES (1, 'A')"
q "$GW" -c 'SELECT count(*) FROM seen' >/dev/null
if [ -n "${CONTROL:-}" ]; then stop; expect consistent; exit; fi
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log"
[ $? = 3 ] && jq -e 'any(.gaps[]; .cause | contains("parcel"))' "$W/stop.json" >/dev/null || fail "no such gap: $(jq -c .gaps "$W/stop.json")"
