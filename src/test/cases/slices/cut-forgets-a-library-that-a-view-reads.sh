# A session loads an extension's library, and later reads one of its settings through two views.
# A new connection behind a cut would find that undefined. Right: the stretch is `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE EXTENSION pg_trgm; CREATE TABLE marker ()' \
  -c "CREATE VIEW inner_view AS SELECT current_setting('pg_trgm.similarity_threshold', true) AS threshold; CREATE VIEW outer_view AS TABLE inner_view"
cluster; start
q "$GW" -c "SELECT 'word' % 'words'" -c 'TABLE marker' -c 'TABLE outer_view' >/dev/null
stop
mark=$(r capture export c 2>/dev/null | grep -an marker | cut -d: -f1)
expect consistent --from "$mark" --until $((mark + 1))
