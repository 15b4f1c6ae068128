# Before the start, a routine gives up the role of its session's start-up, and sets DateStyle to 'German, MDY'. With CONTROL=1 the client's own SQL does.
# Right: `consistent`. Promise B3.
. "$CASES_LIB"
servers
setup <<'S'
CREATE ROLE x; CREATE ROLE app LOGIN IN ROLE x; CREATE TABLE who (u text); INSERT INTO who VALUES ('x'); GRANT SELECT ON who TO PUBLIC;
ALTER TABLE who ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON who USING (u = current_user);
CREATE FUNCTION leave() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET ROLE NONE; SET DateStyle = 'German, MDY'; END$$;
S
cluster
mkfifo "$W/in"
PGOPTIONS='-c role=x' q "${GW/postgres@/app@}" <"$W/in" >"$W/client.out" 2>&1 &
exec 7>"$W/in"
if [ -z "${CONTROL:-}" ]; then echo 'SELECT leave();'; else echo "SET ROLE NONE; SET DateStyle = 'German, MDY';"; fi >&7
echo "SELECT 'open';" >&7; await grep -qsx open "$W/client.out"
start
echo "SELECT count(*) FROM who; SELECT extract(month FROM '01/02/2020'::date);" >&7
await grep -qx 1 "$W/client.out"
exec 7>&-
stop; r roles >/dev/null 2>&1
expect consistent
