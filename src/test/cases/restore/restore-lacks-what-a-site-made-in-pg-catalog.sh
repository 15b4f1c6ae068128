# Right: an unchanged server gives no regression. What a restore cannot copy is named, and makes a difference inconclusive.
# Takes: plain use: a built-in text search configuration that was given unaccent, or a helper function in pg_catalog. Each is enough.
. "$CASES_LIB"
servers
setup -c "CREATE EXTENSION unaccent; CREATE TABLE place (id int PRIMARY KEY, name text); INSERT INTO place VALUES (1, U&'h\00F4tel')"
trigger setup -c 'ALTER TEXT SEARCH CONFIGURATION french ALTER MAPPING FOR hword, hword_part, word WITH unaccent, french_stem' \
  -c "CREATE FUNCTION pg_catalog.nvl(int, int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT coalesce(\$1, \$2)'"
capture <<'SQL'
SELECT id FROM place WHERE to_tsvector('french', name) @@ to_tsquery('french', 'hotel');
SELECT nvl(id, 0) FROM place;
SQL
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict != "regressions"' "$W/run.json" >/dev/null || fail "an unchanged server gives regressions, with $(jq .mismatches "$W/run.json") mismatches"
