# A routine's dynamic query picks a column named `copy` or "Grant date" with CASE. The replay ends there with no verdict, as one that
# "would act outside the test database". Every later replay ends there too.
# Right: `consistent`. Promise B2, and docs/reference/postgres-restore.md, which stops only commands on the server.
# Cause: Outside.asPattern lets a command begin after THEN and ELSE even in a query with no code, and reprise.checked drops double quotes.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE options (id int, copy int, "Grant date" int, "Start date" int);
INSERT INTO options VALUES (1, 2, 3, 4);
CREATE FUNCTION pick(name text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int;
BEGIN
  EXECUTE format('SELECT CASE WHEN id = 1 THEN %I ELSE 0 END FROM options', name) INTO n;
  RETURN n;
END $$;
SQL
names=(copy 'Grant date') ended=
[ -z "${CONTROL:-}" ] || names=('Start date')
for name in "${names[@]}"; do
  capture -c "SELECT pick('$name')"
  ! grep -q ERROR "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
  (expect consistent) >/dev/null || ended+="$name: $(jq -r '.reason // .error' "$W/run.json") "
  r capture delete c >/dev/null 2>&1
done
[ -z "$ended" ] || fail "$ended"
