# A client with a statement_timeout of 1 s has a routine store a JSON document of 6 MB by dynamic SQL, which takes 0.1 s. On an unchanged
# server the replay ends there with no verdict, "far past its client's statement_timeout". Every later replay ends there too.
# Right: `consistent`. Promise B2.
# Cause: reprise.runs (fences.sql) takes a step of PL/pgSQL for each word and each sign, also inside strings: over a second a megabyte.
# Cores: 2, exclusive
. "$CASES_LIB"
servers
items=300000
[ -z "${CONTROL:-}" ] || items=300
setup <<'SQL'
CREATE TABLE documents (body text);
CREATE FUNCTION store(target text, body text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO %I VALUES (%L)', target, body);
END $$;
SQL
capture -c "SET statement_timeout = '1s'" -c "SELECT store('documents', repeat('{\"id\":1,\"a\":[1,2,3]},', $items))"
! grep -q ERROR "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
expect consistent
