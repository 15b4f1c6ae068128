# A session uses an extension whose settings have a prefix that no list names, and later reads one. It is pg_trgm, with that prefix replaced.
# A new connection behind a cut would find the setting undefined. Right: each stretch is `consistent`. Promises R2, L1.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
OLD=$P18 NEW=$P18; PATH=$P18:$PATH
before_start() {
  LC_ALL=C sed 's/pg_trgm\.\([a-z_]*similarity\)/fuzzies.\1/g' "$(find -L "$P18/.." -name pg_trgm.so | head -1)" >"$W/pg_trgm.so"
  echo "dynamic_library_path = '$W:\$libdir'" | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"
}
servers "$ROWS"
setup -c 'CREATE EXTENSION pg_trgm; CREATE TABLE marker ()' -c 'SHOW fuzzies.similarity_threshold' \
  -c "CREATE FUNCTION threshold() RETURNS text STABLE LANGUAGE sql AS \$\$SELECT current_setting('fuzzies.similarity_threshold', true)\$\$"
cluster; start
for later in 'SHOW fuzzies.similarity_threshold' 'SELECT threshold()'; do
  q "$GW" -v ON_ERROR_STOP=1 -c "SELECT 'word' % 'words'" -c 'TABLE marker' -c "$later" >/dev/null || fail "set-up: the client failed"
done
stop
for mark in $(r capture export c 2>/dev/null | grep -an marker | cut -d: -f1); do
  expect consistent --from "$mark" --until $((mark + 1)); checked=$((${checked:-0} + 1))
done
[ "${checked:-0}" = 2 ] || fail "set-up: no markers"
