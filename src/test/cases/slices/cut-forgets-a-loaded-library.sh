# Sessions use an extension, which loads its library. Later one reads a setting of it, and one sets a value that it refuses.
# A new connection behind a cut would answer otherwise. Right: each stretch is `consistent`. Promises R2, L1.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE EXTENSION pg_trgm; CREATE TABLE marker ()' \
  -c "CREATE FUNCTION threshold() RETURNS text STABLE LANGUAGE sql AS \$\$SELECT current_setting('pg_trgm.similarity_threshold', true)\$\$"
cluster; start
for later in "SELECT current_setting('pg_trgm.similarity_threshold', true)" 'SET pg_trgm.similarity_threshold = 30' \
  'SHOW pg_trgm.similarity_threshold' 'SELECT threshold()' "SELECT set_config('pg_trgm.similarity_threshold', '0.50', false)"; do
  q "$GW" -c "SELECT 'word' % 'words'" -c 'TABLE marker' -c "$later" >/dev/null 2>&1
done
stop
for mark in $(r capture export c 2>/dev/null | grep -an marker | cut -d: -f1); do
  expect consistent --from "$mark" --until $((mark + 1)); checked=$((${checked:-0} + 1))
done
[ "${checked:-0}" = 5 ] || fail "set-up: no markers"
