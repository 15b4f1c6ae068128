# Right: an accepted search that finds nothing under an extension's changed setting is not `consistent`.
# Takes: plain use: ALTER SYSTEM and a reload, with the baseline's list.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c "CREATE EXTENSION pg_trgm; CREATE TABLE product (id int PRIMARY KEY, name text); INSERT INTO product SELECT g, 'blue widget ' || g FROM generate_series(1, 500) g"
capture -c "SELECT id FROM product WHERE name % 'blue widgets' ORDER BY $(when 'random()' id) LIMIT 5"
[ "$(wc -l <"$W/client.out")" = 5 ] || fail "set-up: $(cat "$W/client.out")"
passes
q "$SERVER" -c "LOAD 'pg_trgm'" -c 'ALTER SYSTEM SET pg_trgm.similarity_threshold = 0.9' -c 'SELECT pg_reload_conf()' >/dev/null
any $ACCEPT
[ "$got" != consistent ] || fail "consistent, though the search finds nothing under the new setting"
